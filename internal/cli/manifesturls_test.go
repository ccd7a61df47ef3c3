package cli

import (
	"fmt"
	"net/http"
	"os"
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
	lines := runPutURLs(t, "key\t"+source+"/1?token=first\n").lines
	for range 2 {
		assert.Equal(t, putOutcome{lines: lines}, runPutURLs(t, "key\t"+source+"/1?token=second\n"))
		assert.EqualValues(t, 2, requestCount.Load())
	}
	expiredInput := "key\t" + source + "/1?token=expired\n"
	outcome := runPutURLs(t, expiredInput)
	assert.Empty(t, outcome.lines)
	assert.Contains(t, outcome.stderr, "manifest.tsv.url-digests")
	assert.NotContains(t, outcome.stderr, "token")

	// An earlier release leaves no such file either.
	require.NoError(t, os.Remove(testManifestPath+".url-digests"))
	assert.Equal(t, putOutcome{lines: lines}, runPutURLs(t, expiredInput))
	assert.EqualValues(t, 3, requestCount.Load())
	assert.Equal(t, lines, readManifestLines(t))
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
		assert.Equal(t, putOutcome{lines: lines}, runPutURLs(t, strings.ReplaceAll(input, "SECRET", "RENEWED")), template)
		assert.EqualValues(t, 1, requestCount.Load(), template)
		for _, suffix := range []string{"", ".state", ".sources", ".url-digests"} {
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

func TestImportComparesOnlyASampleAfterTheRenewalOfAnUnknownSignature(t *testing.T) {
	createPhotos(t, 1)
	var requestCount atomic.Int64
	source := startRawSource(t, func(request *http.Request) string {
		requestCount.Add(1)
		return formatResponse("200 OK", request.URL.Query().Get("id"))
	})
	const keyCount = 100
	runImport := func(token string, lastID int) putOutcome {
		var input strings.Builder
		for index := range keyCount {
			fmt.Fprintf(&input, "%d\t%s/image?id=%d&token=%s\n", index, source, index, token)
		}
		requestCount.Store(0)
		return runPutURLs(t, fmt.Sprintf("%slast\t%s/image?id=%d&token=%s\n", &input, source, lastID, token))
	}
	lines := runImport("first", 1000).lines
	require.Len(t, lines, keyCount+1)
	assert.ElementsMatch(t, lines, runImport("second", 1000).lines)
	assert.Less(t, requestCount.Load(), int64(keyCount/2))

	outcome := runImport("third", 1001)
	require.ErrorContains(t, outcome.err, "1 of 101 failed")
	assert.Contains(t, outcome.stderr, "has another photo")
}

func TestImportRefusesAListThatIsAFileOfItsManifest(t *testing.T) {
	useClosedEndpoint(t)
	const input = "1\thttp://127.0.0.1:1/1"
	for _, listPath := range []string{"m", "m.sources", "m.state", "m.url-digests"} {
		t.Chdir(t.TempDir())
		require.NoError(t, os.WriteFile(listPath, []byte(input), 0o600))
		_, _, stderr := runCommand("put", "--timeout", "100ms", "--manifest", "m", "--from-urls", "./"+listPath)
		assert.Contains(t, stderr, "is a file of the manifest", listPath)
		content, err := os.ReadFile(listPath)
		require.NoError(t, err)
		assert.Equal(t, input, string(content), listPath)
	}
}
