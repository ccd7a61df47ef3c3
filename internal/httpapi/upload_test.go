package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	multipartType = "multipart/form-data; boundary=BOUNDARY"
	fieldPart     = "--BOUNDARY\r\nContent-Disposition: form-data; name=title\r\n\r\ntext\r\n"
	finalBoundary = "--BOUNDARY--\r\n"
)

func encodeFilePart(content []byte) string {
	return "--BOUNDARY\r\nContent-Disposition: form-data; name=file; filename=a\r\nContent-Type: image/avif\r\n\r\n" + string(content) + "\r\n"
}

// encodeUploads maps the raw and multipart bodies of content, chunked and not, to their content types.
func encodeUploads(content []byte) map[io.Reader]string {
	form := fieldPart + encodeFilePart(content) + fieldPart + finalBoundary
	return map[io.Reader]string{
		bytes.NewReader(content):                 "image/avif",
		io.MultiReader(bytes.NewReader(content)): "image/avif",
		strings.NewReader(form):                  multipartType,
		io.MultiReader(strings.NewReader(form)):  multipartType,
	}
}

func TestUploadEncodingsRoundTrip(t *testing.T) {
	f := startAPI(t, Config{})
	for _, size := range []int{1, 32 << 10, 300_000, testMaxPhotoSize} {
		content := generatePNG(size)
		for body, contentType := range encodeUploads(content) {
			created := f.sendRequest(http.MethodPost, photosPath, body, "Content-Type", contentType)
			location := created.header.Get("Location")
			require.JSONEq(t, fmt.Sprintf(`{"id": %q, "size": %d}`, path.Base(location), size), string(created.body))
			response := f.sendRequest(http.MethodGet, location, nil)
			require.Equal(t, content, response.body)
			require.Equal(t, "image/avif", response.header.Get("Content-Type"))
			require.Equal(t, strconv.Itoa(size), response.header.Get("Content-Length"))
		}
	}
}

func TestUploadIgnoresEveryParameterButDurability(t *testing.T) {
	f := startAPI(t, Config{})
	for _, query := range []string{"durability=both-sites", "durability=both", "durability=site&durability=site", "a=1;durability=both-sites"} {
		f.sendRequest(http.MethodPost, photosPath+"?"+query, strings.NewReader("content")).requireError(t, 400, "invalid_argument")
	}
	require.Empty(t, f.store.copyPhotos())
	for _, query := range []string{"durability=site", "name=100%.jpg", "a=1;b=2"} {
		require.NotEmpty(t, f.sendRequest(http.MethodPost, photosPath+"?"+query, strings.NewReader("content")).header.Get("Location"), query)
	}
}

func TestUndeclaredContentTypeIsDetected(t *testing.T) {
	f := startAPI(t, Config{})
	for declared, expected := range map[string]string{
		"": "image/png", curlDefaultType: "image/png", "application/octet-stream": "application/octet-stream",
	} {
		location := f.uploadPhoto(bytes.NewReader(generatePNG(100)), declared)
		require.Equal(t, expected, f.sendRequest(http.MethodHead, location, nil).header.Get("Content-Type"))
	}
}

func TestInvalidUploadsStoreNothing(t *testing.T) {
	f := startAPI(t, Config{})
	for body, contentType := range encodeUploads(generatePNG(testMaxPhotoSize + 1)) {
		f.sendRequest(http.MethodPost, photosPath, body, "Content-Type", contentType).requireError(t, 413, "too_large")
	}
	invalid, filePart := encodeUploads(nil), encodeFilePart(generatePNG(100))
	for _, form := range []string{fieldPart + finalBoundary, filePart + filePart + finalBoundary, filePart, filePart + "--BOUNDARY"} {
		invalid[strings.NewReader(form)] = multipartType
	}
	for _, contentType := range []string{"jpeg", "multipart/form-data", "image/" + strings.Repeat("x", 250)} {
		invalid[strings.NewReader("content")] = contentType
	}
	for body, contentType := range invalid {
		f.sendRequest(http.MethodPost, photosPath, body, "Content-Type", contentType).requireError(t, 400, "invalid_argument")
	}
	require.Empty(t, f.store.copyPhotos())
}

func (f *fixture) startUpload(remainder string) *net.TCPConn {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { socket.Close() })
	_, err = io.WriteString(socket, "POST /v1/photos HTTP/1.1\r\nHost: localhost\r\n"+remainder)
	require.NoError(f.t, err)
	return socket.(*net.TCPConn)
}

func TestInterruptedUploadsStoreNothing(t *testing.T) {
	f := startAPI(t, Config{})
	for _, remainder := range []string{
		"Content-Length: 100\r\n\r\npartial",
		"Transfer-Encoding: chunked\r\n\r\n7\r\npartial\r\n",
		"Content-Length: 1000\r\nContent-Type: " + multipartType + "\r\n\r\n" + encodeFilePart([]byte("content")) + finalBoundary,
	} {
		socket := f.startUpload(remainder)
		require.NoError(t, socket.CloseWrite())
		response, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Contains(t, string(response), "HTTP/1.1 400")
	}
	require.Empty(t, f.store.copyPhotos())
}

func TestOversizedUploadIsRefusedBeforeItsBody(t *testing.T) {
	status, err := io.ReadAll(io.LimitReader(startAPI(t, Config{}).startUpload("Content-Length: 100000000000\r\n\r\n"), 12))
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 413", string(status))
}

func TestStalledUploadsDoNotBlockOthers(t *testing.T) {
	f := startAPI(t, Config{})
	// Together they declare more than the upload budget and the HTTPWrite share.
	for range 400 {
		f.startUpload(fmt.Sprintf("Content-Length: %d\r\n\r\npartial", testMaxPhotoSize))
	}
	require.NotEmpty(t, f.uploadPhoto(bytes.NewReader(generatePNG(testMaxPhotoSize)), ""))
}

func TestShutdownDrainsUpload(t *testing.T) {
	f := startAPI(t, Config{})
	socket := f.startUpload("Content-Length: 7\r\nExpect: 100-continue\r\n\r\n")
	_, err := socket.Read(make([]byte, 1))
	require.NoError(t, err)
	shutdownResult := make(chan error)
	go func() { shutdownResult <- f.server.Shutdown(t.Context()) }()
	_, err = io.WriteString(socket, "content")
	require.NoError(t, err)
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Contains(t, string(response), "HTTP/1.1 201")
	require.NoError(t, <-shutdownResult)
}

func TestFormWithAnUnreadablePartStoresNothing(t *testing.T) {
	f, filePart := startAPI(t, Config{}), encodeFilePart([]byte("content"))
	requireRefusal := func(form string) {
		require.Equal(t, 400, f.sendRequest(http.MethodPost, photosPath, strings.NewReader(form), "Content-Type", multipartType).status, form)
	}
	complete := filePart + fieldPart + strings.TrimSpace(finalBoundary)
	for length := range len(complete) {
		requireRefusal(complete[:length])
	}
	for _, parameter := range []string{"filename=my b.jpg", "filename*=iso-8859-1''b.jpg", `filename=""`} {
		requireRefusal(filePart + strings.Replace(filePart, "filename=a", parameter, 1) + finalBoundary)
	}
	require.Empty(t, f.store.copyPhotos())

	// A browser sends this part for a file input without a file.
	emptyInput := strings.Replace(encodeFilePart(nil), "filename=a", `filename=""`, 1)
	for _, form := range []string{complete, complete + " ", complete + "\r\nepilogue", strings.ReplaceAll(complete, "\r", ""), emptyInput + complete} {
		require.Equal(t, "content", string(f.sendRequest(http.MethodGet, f.uploadPhoto(strings.NewReader(form), multipartType), nil).body), form)
	}
}

func TestHeaderLimitIsExactOnNewAndReusedConnections(t *testing.T) {
	f := startAPI(t, Config{})
	for _, precedingSizes := range [][]int{nil, {100}} {
		for size, expectedStatus := range map[int]int{32 << 10: 200, 32<<10 + 1: 431} {
			socket, err := net.Dial("tcp", f.address)
			require.NoError(t, err)
			defer socket.Close()
			status := 0
			for _, size := range append(precedingSizes, size) {
				const prefix, suffix = "HEAD /healthz HTTP/1.1\r\nHost: localhost\r\nPadding: ", "\r\n\r\n"
				_, err = io.WriteString(socket, prefix+strings.Repeat("x", size-len(prefix+suffix))+suffix)
				require.NoError(t, err)
				response, err := http.ReadResponse(bufio.NewReader(socket), &http.Request{Method: http.MethodHead})
				require.NoError(t, err)
				status = response.StatusCode
				require.NoError(t, response.Body.Close())
			}
			require.Equal(t, expectedStatus, status, "header of %d bytes", size)
		}
	}
}
