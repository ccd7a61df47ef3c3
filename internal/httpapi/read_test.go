package httpapi

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func TestRanges(t *testing.T) {
	f, content := startAPI(t, Config{}), generatePNG(1_000_000)
	location := f.uploadPhoto(bytes.NewReader(content), "")
	for byteRange, expected := range map[string][]byte{
		"bytes=0-0": content[:1], "bytes=5-": content[5:], "bytes=-7": content[999_993:], "bytes=999990-2000000": content[999_990:],
		"Bytes=0-9": content[:10], "bytes=0-1, -0": content[:2], "bytes=5-99999999999999999999": content[5:],
	} {
		response := f.sendRequest(http.MethodGet, location, nil, "Range", byteRange)
		require.Equal(t, http.StatusPartialContent, response.status)
		require.Equal(t, expected, response.body)
	}
	for _, byteRange := range []string{"bytes=1000000-", "bytes=9-1", "bytes=x", "bytes=-0", "bytes=-0,-00"} {
		response := f.sendRequest(http.MethodGet, location, nil, "Range", byteRange)
		response.requireError(t, 416, "range_not_satisfiable")
		require.Equal(t, "bytes */1000000", response.header.Get("Content-Range"))
	}
	require.Equal(t, content, f.sendRequest(http.MethodGet, location, nil, "Range", "bytes=0-0", "If-Range", `"other"`).body)
	require.Equal(t, content, f.sendRequest(http.MethodGet, location, nil, "Range", "items=0-1").body)
}

func TestEachLineOfAConditionCounts(t *testing.T) {
	f := startAPI(t, Config{})
	location := f.uploadPhoto(strings.NewReader("content"), "")
	tag := f.sendRequest(http.MethodHead, location, nil).header.Get("ETag")
	for name, expectedStatus := range map[string]int{"If-Match": http.StatusOK, "If-None-Match": http.StatusNotModified} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			require.Equal(t, expectedStatus, f.sendRequest(method, location, nil, name, `"other"`, name, tag).status, name)
			require.Equal(t, expectedStatus, f.sendRequest(method, location, nil, name, tag, name, `"other"`).status, name)
		}
	}
}

func TestConditionalRequestsObserveDelete(t *testing.T) {
	f := startAPI(t, Config{})
	location := f.uploadPhoto(strings.NewReader("<script></script>"), "text/html")
	head := f.sendRequest(http.MethodHead, location, nil).header
	require.Equal(t, "17", head.Get("Content-Length"))
	require.Equal(t, "public, no-cache", head.Get("Cache-Control"))
	require.Equal(t, "nosniff", head.Get("X-Content-Type-Options"))
	require.Contains(t, head.Get("Content-Security-Policy"), "sandbox")
	require.Equal(t, http.StatusNotModified, f.sendRequest(http.MethodGet, location, nil, "If-None-Match", head.Get("ETag")).status)
	f.sendRequest(http.MethodGet, location, nil, "If-Match", `"other"`).requireError(t, 412, "precondition_failed")
	require.Equal(t, http.StatusNoContent, f.sendRequest(http.MethodDelete, location, nil).status)
	f.sendRequest(http.MethodGet, location, nil, "If-None-Match", head.Get("ETag")).requireError(t, 404, "not_found")
}

func TestResponsesWithoutABodyReadNoContent(t *testing.T) {
	f, content := startAPI(t, Config{}), generatePNG(10_000)
	location := f.uploadPhoto(bytes.NewReader(content), "")
	head := f.sendRequest(http.MethodHead, location, nil).header
	tag := head.Get("ETag")
	require.Equal(t, "image/png", head.Get("Content-Type"))
	headWithRange := f.sendRequest(http.MethodHead, location, nil, "Range", "bytes=5-")
	require.Equal(t, http.StatusOK, headWithRange.status)
	require.Equal(t, "10000", headWithRange.header.Get("Content-Length"))
	for _, condition := range []string{tag, "W/" + tag, "*"} {
		require.Equal(t, http.StatusNotModified, f.sendRequest(http.MethodGet, location, nil, "If-None-Match", condition).status)
	}
	require.Zero(t, f.store.contentReadCount.Load())

	require.Equal(t, http.StatusNotModified, f.sendRequest(http.MethodGet, location, nil, "If-None-Match", `"other", `+tag).status)
	for _, condition := range []string{`"other"`, "W/*", "", "malformed" + tag} {
		response := f.sendRequest(http.MethodGet, location, nil, "If-None-Match", condition)
		require.Equal(t, content, response.body)
		require.Equal(t, tag, response.header.Get("ETag"))
	}
}

func TestRoutesCheckScopes(t *testing.T) {
	f := startAPI(t, Config{CacheMaxAge: time.Minute, Authorize: func(request *http.Request, required auth.Scope) error {
		return allowScope(auth.Scope(request.Header.Get("Scope")))(request, required)
	}})
	location := f.sendRequest(http.MethodPost, photosPath, strings.NewReader("content"), "Scope", "write").header.Get("Location")
	for _, test := range []struct{ method, path, scope string }{
		{http.MethodPost, photosPath, "read"}, {http.MethodDelete, location, "read"}, {http.MethodGet, location, ""},
		{http.MethodGet, location + "/placement", ""}, {http.MethodGet, "/debug/pprof/heap", "write"},
	} {
		f.sendRequest(test.method, test.path, nil, "Scope", test.scope).requireError(t, 401, "unauthorized")
	}
	response := f.sendRequest(http.MethodGet, location, nil, "Scope", "read")
	require.Equal(t, "private, max-age=60, must-revalidate", response.header.Get("Cache-Control"))
	require.Contains(t, string(f.sendRequest(http.MethodGet, location+"/placement", nil, "Scope", "read").body), `"state":"sealed"`)
}

func TestNodeRoutes(t *testing.T) {
	f := startAPI(t, Config{})
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/healthz", nil).status)
	f.sendRequest(http.MethodGet, "/readyz", nil).requireError(t, 503, "unavailable")
	f.sendRequest(http.MethodGet, "/v2", nil).requireError(t, 404, "unknown_path")
	for _, path := range []string{"/v1/photos/id/", "/v1/photo/id", "/V1/Photos/id", "/prefix/v1/photos/id"} {
		f.sendRequest(http.MethodDelete, path, nil).requireError(t, 400, "unknown_path")
	}
	f.sendRequest(http.MethodGet, photosPath+"/malformed", nil).requireError(t, 400, "invalid_argument")
	response := f.sendRequest(http.MethodPut, photosPath, nil)
	response.requireError(t, 405, "method_not_allowed")
	require.Equal(t, "POST", response.header.Get("Allow"))
	require.Contains(t, string(f.sendRequest(http.MethodGet, "/metrics", nil).body), `bellstore_http_errors_total{code="invalid_argument",operation="read"} 1`)
}

func TestUnprovedAbsenceIsRetryable(t *testing.T) {
	for code, expected := range map[errcode.Code]string{
		errcode.Moved: "unavailable", errcode.NotSynced: "unavailable", errcode.Corrupt: "unavailable",
		errcode.Overloaded: "overloaded", errcode.OutOfSpace: "out_of_space", errcode.Internal: "internal",
	} {
		recorder := httptest.NewRecorder()
		WriteError(recorder, code.Errorf("injected"))
		result{recorder.Code, recorder.Header(), recorder.Body.Bytes()}.requireError(t, 503, expected)
	}
}

// BenchmarkRead uses a bare socket, because http.Client would cost more than the server.
func BenchmarkRead(b *testing.B) {
	f, content := startAPI(b, Config{}), generatePNG(300_000)
	request := []byte("GET " + f.uploadPhoto(bytes.NewReader(content), "") + " HTTP/1.1\r\nHost: localhost\r\n\r\n")
	socket, err := net.Dial("tcp", f.address)
	require.NoError(b, err)
	defer socket.Close()
	responses := bufio.NewReader(socket)
	b.ReportAllocs()
	for b.Loop() {
		_, err = socket.Write(request)
		require.NoError(b, err)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(b, err)
		_, err = io.ReadFull(response.Body, content)
		require.NoError(b, err)
		response.Body.Close()
	}
}

func TestStoredPhotoGetsNo404UnderAnotherPrefix(t *testing.T) {
	f := startAPI(t, Config{})
	id := strings.TrimPrefix(f.uploadPhoto(strings.NewReader("content"), ""), photosPath+"/")
	for _, target := range []string{"/" + id, "/v1/" + id + ".jpg", "/v1/images/" + strings.ToUpper(id), "/images" + id + "/placement", "/image?id=" + id} {
		for _, method := range []string{http.MethodGet, http.MethodDelete} {
			f.sendRequest(method, target, nil).requireError(t, 400, "unknown_path")
		}
	}
}
