package bulk

import (
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportFailsAResumedKeyWhoseURLHasAnotherPhoto(t *testing.T) {
	source := startRawSource(t, func(request *http.Request) string { return formatResponse("200 OK", request.RequestURI) })
	for _, test := range []struct{ firstInput, correctedURL string }{
		{"key\t@/mistyped\n", "/first"},
		{"kye\t@/first\nkey\t@/second\n", "/first"},
		{"@/first\tkey\nkey\t@/second\n", "/first"},
		{"key\t@/image?id=2&" + testSignature + "\n", "/image?id=1&" + testSignature},
		{"key\t@/image?si=2\n", "/image?si=1"},
	} {
		createPhotos(t, 1)
		require.NotZero(t, runPutURLs(t, strings.ReplaceAll(test.firstInput, "@", source)).uploadCount)
		lines, input := readManifestLines(t), "key\t"+source+test.correctedURL+"\n"
		for range 2 {
			outcome := runPutURLs(t, input)
			require.ErrorContains(t, outcome.err, "1 of 1 failed", test)
			assert.Empty(t, outcome.lines)
			assert.Contains(t, outcome.stderr, "has another photo")
			assert.Equal(t, lines, readManifestLines(t))
		}
		require.NoError(t, os.Truncate(testManifestPath, 0))
		assert.Equal(t, map[string]string{"key": test.correctedURL}, mapKeysToContents(t, runPutURLs(t, input)))
	}
}

func TestImportComparesThePhotoOfAChangedURLOnce(t *testing.T) {
	createPhotos(t, 1)
	var requestCount atomic.Int64
	source := startRawSource(t, func(request *http.Request) string {
		if requestCount.Add(1); request.URL.RawQuery == "token=expired" {
			return formatResponse("403 Forbidden", "")
		}
		return formatResponse("200 OK", testContent)
	})
	runImport := func(token string) putOutcome {
		return runPutURLsWithOptions(t, URLOptions{IsSourceImmutable: true}, "key\t"+source+"/1?token="+token+"\n")
	}
	lines := runImport("first").lines
	for range 2 {
		assert.Equal(t, putOutcome{lines: lines}, runImport("second"))
		assert.EqualValues(t, 2, requestCount.Load())
	}
	outcome := runImport("expired")
	requireRefusal(t, outcome, "--ignore-url-parameters")
	assert.NotContains(t, outcome.stderr, "token")

	require.NoError(t, os.Remove(testManifestPath+".url-digests"))
	requireRefusal(t, runImport("expired"), "not the recorded one")
	assert.Equal(t, lines, readManifestLines(t))
}

func TestImportFailsAKeyWhoseSourceWasOverwritten(t *testing.T) {
	for etagFormat, expectedBodyCount := range map[string]int{`"%x"`: 1, `W/"%.1x"`: 3, "%.0s": 3} {
		createPhotos(t, 1)
		var content atomic.Value
		var bodyCount atomic.Int64
		input := "key\t" + startRawSource(t, func(request *http.Request) string {
			etag := fmt.Sprintf(etagFormat, content.Load())
			if content.Load() == "" {
				return formatResponse("403 Forbidden", "")
			} else if etag != "" && request.Header.Get("If-None-Match") == etag {
				return formatResponse("304 Not Modified", "")
			}
			bodyCount.Add(1)
			return formatResponse("200 OK\r\nETag: "+etag, content.Load().(string))
		}) + "/a.jpg\n"
		// The two contents have the same size and CRC-32C.
		content.Store("content 1371838")
		lines := runPutURLs(t, input).lines
		for range 2 {
			require.Equal(t, putOutcome{lines: lines}, runPutURLs(t, input))
		}
		assert.EqualValues(t, expectedBodyCount, bodyCount.Load(), etagFormat)
		content.Store("content 2000402")
		requireRefusal(t, runPutURLs(t, input), "has another photo")
		content.Store("")
		requireRefusal(t, runPutURLs(t, input), "--immutable-source")
		assert.Equal(t, lines, readManifestLines(t))
	}
}

func TestImportNeitherStoresNorComparesARenewedSignature(t *testing.T) {
	var requestCount atomic.Int64
	host := strings.TrimPrefix(startRawSource(t, func(*http.Request) string {
		requestCount.Add(1)
		return formatResponse("200 OK", testContent)
	}), "http://")
	for _, template := range []string{
		"@/1?versionId=7&X-Amz-Date=SECRET&X-Amz-Credential=SECRET&X-Amz-Signature=SECRET",
		"@/1?AWSAccessKeyId=SECRET&Expires=SECRET&Signature=SECRET",
		"@/1?X-Goog-Date=SECRET&X-Goog-Signature=SECRET",
		"@/1?Policy=SECRET&Signature=SECRET&Key-Pair-Id=SECRET",
		"@/1?sv=2024-11-04&st=SECRET&se=SECRET&sr=b&sp=r&sig=SECRET",
		"@/1?temp_url_sig=SECRET&temp_url_expires=SECRET",
		"user:SECRET@@/1",
	} {
		createPhotos(t, 1)
		requestCount.Store(0)
		input := "key\thttp://" + strings.Replace(template, "@/", host+"/", 1) + "\n"
		lines := runPutURLs(t, input).lines
		require.Len(t, lines, 1, template)
		assert.Equal(t, putOutcome{lines: lines}, runPutURLsWithOptions(t, URLOptions{IsSourceImmutable: true}, strings.ReplaceAll(input, "SECRET", "RENEWED")), template)
		assert.EqualValues(t, 1, requestCount.Load(), template)
		for _, suffix := range []string{"", ".state", ".url-digests"} {
			content, err := os.ReadFile(testManifestPath + suffix)
			require.NoError(t, err)
			assert.NotRegexp(t, "SECRET|RENEWED", string(content))
		}
	}
}

func TestImportLeavesAListWithTheSuffixURLsUnchanged(t *testing.T) {
	runImport := startPathSource(t)
	const input = "1\t@/1\n2\t@/2"
	require.NoError(t, os.WriteFile(testManifestPath+".urls", []byte(input), 0o600))
	require.NoError(t, runImport(input).err)
	content, err := os.ReadFile(testManifestPath + ".urls")
	require.NoError(t, err)
	assert.Equal(t, input, string(content))
}

func TestImportComparesEachChangedURLUnlessItsParameterIsIgnored(t *testing.T) {
	createPhotos(t, 1)
	var requestCount atomic.Int64
	source := startRawSource(t, func(request *http.Request) string {
		requestCount.Add(1)
		return formatResponse("200 OK", request.URL.Query().Get("id")+strconv.FormatBool(request.URL.Query().Get("token") == "selects"))
	})
	const keyCount = 30
	runImport := func(token, lastQuery string, ignoredParameters ...string) putOutcome {
		var input strings.Builder
		for index := range keyCount {
			fmt.Fprintf(&input, "%d\t%s/image?id=%d&token=%s\n", index, source, index, token)
		}
		requestCount.Store(0)
		return runPutURLsWithOptions(t, URLOptions{IsSourceImmutable: true, IgnoredParameters: ignoredParameters}, input.String()+"last\t"+source+"/image?"+lastQuery)
	}
	lines := runImport("first", "id=last&token=first").lines
	require.Len(t, lines, keyCount+1)
	assert.Equal(t, putOutcome{lines: lines}, runImport("second", "id=last", "token"))
	assert.Zero(t, requestCount.Load())
	assert.ErrorContains(t, runImport("second", "id=other&token=second", "token").err, "1 of 31 failed")
	assert.ErrorContains(t, runImport("third", "id=last&token=selects").err, "1 of 31 failed")
}
