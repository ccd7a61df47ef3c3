package bulk

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	testSignature = "X-Amz-Signature=0123abcd"
	testContent   = "\xff\xd8\xff photo"
)

// mapKeysToContents returns the stored content of each line of outcome.
func mapKeysToContents(t *testing.T, outcome putOutcome) map[string]string {
	contents := map[string]string{}
	for _, text := range outcome.lines {
		line, err := manifest.ParseLine(text)
		require.NoError(t, err)
		stored, _ := storedPhotos.Load(line.ID)
		contents[line.Name] = string(stored.([]byte))
	}
	return contents
}

// startRawSource answers each request with the bytes that respond returns, and closes the connection.
func startRawSource(t *testing.T, respond func(*http.Request) string) string {
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := respond(request)
		if connection, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			fmt.Fprint(connection, response)
			connection.Close()
		}
	}))
	t.Cleanup(source.Close)
	return source.URL
}

func formatResponse(statusAndHeaders, body string) string {
	return fmt.Sprintf("HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", statusAndHeaders, len(body), body)
}

func TestPutURLsStoresOnlyWholeUnencodedObjects(t *testing.T) {
	createPhotos(t, 1)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	fmt.Fprint(compressor, testContent)
	require.NoError(t, compressor.Close())
	success, largeContent := formatResponse("200 OK", testContent), strings.Repeat("x", maxBufferedBytes/testConcurrency+1)
	const chunkedHeader = "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
	otherHost := startRawSource(t, func(request *http.Request) string {
		assert.Empty(t, request.Referer())
		if request.URL.Path == "/login-host" {
			return formatResponse("200 OK", "<html>Sign in</html>")
		}
		return success
	})
	responses := map[string]string{
		"plain":           success,
		"chunked":         chunkedHeader + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(testContent), testContent),
		"large":           chunkedHeader + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(largeContent), largeContent),
		"same-path":       formatResponse("307 Moved\r\nLocation: "+otherHost+"/same-path", ""),
		"flaky":           success[:len(success)-1],
		"truncated":       success[:len(success)-1],
		"truncated-chunk": chunkedHeader + "3\r\nabc\r\n",
		"unframed":        "HTTP/1.0 200 OK\r\n\r\n" + testContent,
		"gzip":            formatResponse("200 OK\r\nContent-Encoding: gzip", compressed.String()),
		"partial":         formatResponse("206 Partial Content\r\nContent-Range: bytes 0-2/9", "abc"),
		"range":           formatResponse("200 OK\r\nContent-Range: bytes 0-2/9", "abc"),
		"huge":            "HTTP/1.1 200 OK\r\nContent-Length: 99999999999\r\n\r\n",
		"expired":         formatResponse("403 "+testSignature, "<Error>"+testSignature+"</Error>"),
		"busy":            formatResponse("503 Slow Down", ""),
		"placeholder":     formatResponse("302 Found\r\nLocation: /plain?"+testSignature, ""),
		"login-host":      formatResponse("302 Found\r\nLocation: "+otherHost+"/login-host", ""),
		"loop":            formatResponse("302 Found\r\nLocation: /loop?"+testSignature, ""),
		"bad-location":    formatResponse("302 Found\r\nLocation: /%zz?"+testSignature, ""),
		"not-http":        testSignature + "\r\n\r\n",
	}
	var requestedKeys sync.Map
	source := startRawSource(t, func(request *http.Request) string {
		assert.Equal(t, testSignature, request.URL.RawQuery)
		key := request.URL.Path[1:]
		if _, isRetry := requestedKeys.LoadOrStore(key, true); isRetry && key == "flaky" {
			return success
		}
		return responses[key]
	})
	var input strings.Builder
	for key := range responses {
		fmt.Fprintf(&input, "%s\t%s/%[1]s?%[3]s\n", key, source, testSignature)
	}
	malformedLines := []string{"%s/plain?%s\n", "%s/plain?%s\tswapped\n", "key\t%s/%%zz?%s\n", "key\t%s/plain#1?%s\n", "%[1]s/gzip?%[2]s\t%[1]s/gzip?%[2]s\n"}
	for _, format := range malformedLines {
		fmt.Fprintf(&input, format, source, testSignature)
	}
	outcome := runPutURLs(t, input.String())
	contents := mapKeysToContents(t, outcome)
	assert.True(t, contents["large"] == largeContent)
	delete(contents, "large")
	assert.Equal(t, map[string]string{"plain": testContent, "chunked": testContent, "same-path": testContent, "flaky": testContent}, contents)
	assert.Equal(t, 5, outcome.uploadCount)
	assert.Equal(t, len(responses)+len(malformedLines)-5, strings.Count(outcome.stderr, "\n"), outcome.stderr)
	require.Error(t, outcome.err)
	assert.NotContains(t, outcome.stderr+outcome.err.Error(), "Signature")
}

func TestPutURLsReadsEveryFormOfItsFile(t *testing.T) {
	source := startRawSource(t, func(request *http.Request) string { return formatResponse("200 OK", request.URL.Path) })
	input := fmt.Sprintf("é 1\t%s/1\n3,01\t%[1]s/2\n", source)
	utf16Input, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(input)
	require.NoError(t, err)
	for _, variant := range []string{
		input, utf16Input, "\ufeff" + strings.ReplaceAll(input, "\n", "\r\n\r\n"), strings.ReplaceAll(input, "\n", " \tnote\r"),
		strings.TrimSuffix(`"`+strings.NewReplacer("\t", "\"\t\"", "\n", "\"\n\"").Replace(input), "\n\""),
	} {
		createPhotos(t, 1)
		outcome := runPutURLs(t, variant)
		require.NoError(t, outcome.err, "%q", variant)
		assert.Equal(t, map[string]string{"é 1": "/1", "3,01": "/2"}, mapKeysToContents(t, outcome))
	}
}

func TestPutURLsNeverTakesATruncatedKeyForAnother(t *testing.T) {
	createPhotos(t, 1)
	source := startRawSource(t, func(request *http.Request) string { return formatResponse("200 OK", request.URL.Path) })
	line := runPutURLs(t, "10\t"+source+"/10\n").lines[0]
	input := fmt.Sprintf("1\t%s/1\n10\t%[1]s/10\n", source)
	for length := range len(line) + 1 {
		require.NoError(t, os.WriteFile(testManifestPath, []byte(line[:length]), 0o600))
		resumed := runPutURLs(t, input)
		require.Equal(t, map[string]string{"1": "/1", "10": "/10"}, mapKeysToContents(t, resumed), "length %d", length)
		require.Equal(t, length >= photoid.TextSize, resumed.uploadCount == 1)
		require.Equal(t, putOutcome{lines: resumed.lines}, runPutURLs(t, input), "length %d", length)
	}
}

func TestPutURLsRejectsAManifestThatHasLostItsKeys(t *testing.T) {
	createPhotos(t, 1)
	input := "key\t" + startRawSource(t, func(*http.Request) string { return formatResponse("200 OK", testContent) })
	id, _, _ := strings.Cut(runPutURLs(t, input).lines[0], "\t")
	require.NoError(t, os.WriteFile(testManifestPath, []byte(id+"\t\n"), 0o600))
	outcome := runPutURLs(t, input)
	assert.ErrorContains(t, outcome.err, "line 1 has no key")
	assert.Zero(t, outcome.uploadCount)
}

func TestPutURLsKeepsTheEscapesOfAPartlyEscapedPath(t *testing.T) {
	source := startRawSource(t, func(request *http.Request) string { return formatResponse("200 OK", request.RequestURI) })
	for path, expected := range map[string]string{
		"/café%2B1.jpg":      "/caf%C3%A9%2B1.jpg",
		"/a b%2Fc%3B|d":      "/a%20b%2Fc%3B%7Cd",
		"/é(1)+[2]%25?q=%2B": "/%C3%A9(1)+%5B2%5D%25?q=%2B",
		"/a[1]%2B":           "/a[1]%2B",
	} {
		createPhotos(t, 1)
		redirector := startRawSource(t, func(*http.Request) string { return formatResponse("302 Found\r\nLocation: "+source+path, "") })
		outcome := runPutURLs(t, "direct\t"+source+path+"\nredirected\t"+redirector+path+"\n")
		assert.Equal(t, map[string]string{"direct": expected, "redirected": expected}, mapKeysToContents(t, outcome))
	}
}
