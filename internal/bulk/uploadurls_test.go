package bulk

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startPathSource enters a new working directory, and serves photos whose content is their path. It returns a
// function that imports input from that immutable source, in which "@" stands for the source's address.
func startPathSource(t *testing.T) func(input string) putOutcome {
	createPhotos(t, 1)
	source := startRawSource(t, func(request *http.Request) string {
		if request.URL.RawQuery == "expired" || request.URL.Query().Get("Expires") == "0" {
			return formatResponse("403 Forbidden", "")
		}
		return formatResponse("200 OK", request.URL.Path)
	})
	return func(input string) putOutcome {
		return runPutURLsWithOptions(t, URLOptions{IsSourceImmutable: true}, strings.ReplaceAll(input, "@", source))
	}
}

func readManifestLines(t *testing.T) []string {
	content, err := os.ReadFile(testManifestPath)
	require.NoError(t, err)
	return slices.Sorted(strings.Lines(string(content)))
}

func TestImportFailsLinesWithAnEmptyCell(t *testing.T) {
	runImport := startPathSource(t)
	outcome := runImport("1\t\t@/thumbnail\n\t2\t@/2\n3\t@/3\t\t@/thumbnail\n")
	assert.ErrorContains(t, outcome.err, "2 of 3 failed")
	require.Equal(t, map[string]string{"3": "/3"}, mapKeysToContents(t, outcome))

	require.NoError(t, os.WriteFile(testManifestPath, []byte(strings.Replace(outcome.lines[0], "\t3", "\t\t4", 1)), 0o600))
	assert.ErrorContains(t, runImport("4\t@/4\n").err, "line 1 has no key")
}

func TestImportFailsTheLaterLinesOfAKeyWhoseFirstLineIsRejected(t *testing.T) {
	for _, firstLine := range []string{"key\t@/1#2", "key\t", "key\thost/1", "key", "\t\t\"note\nkey\t@/1\nend\""} {
		runImport := startPathSource(t)
		outcome := runImport(firstLine + "\nkey\t@/second\n")
		assert.Zero(t, outcome.uploadCount, firstLine)
		assert.Contains(t, outcome.stderr, "an earlier line has the same key and has failed")

		outcome = runImport("key\t@/first\n" + firstLine + "\nkey\t@/first\n")
		require.Len(t, outcome.lines, 2)
		outcome.lines = slices.Compact(outcome.lines)
		assert.Equal(t, map[string]string{"key": "/first"}, mapKeysToContents(t, outcome))
	}
}

func TestImportStoresTheCorrectedFirstLineWhoseKeyWasNotInTheFirstCell(t *testing.T) {
	for _, firstLine := range []string{"key @/first", "\tkey\t@/first", "key,@/first", `"key";"@/first"`} {
		runImport := startPathSource(t)
		require.Error(t, runImport(firstLine+"\nkey\t@/second\n").err)
		outcome := runImport("key\t@/first\nkey\t@/second\n")
		require.NotEmpty(t, outcome.lines)
		outcome.lines = slices.Compact(outcome.lines)
		assert.Equal(t, "/first", mapKeysToContents(t, outcome)["key"], firstLine)
	}
}

func TestImportReadsQuotedKeysAsASpreadsheetDoes(t *testing.T) {
	runImport := startPathSource(t)
	input, expected := "", map[string]string{}
	for index, key := range []string{`albums\beach\new.jpg`, `DCIM\100CANON\123.jpg`, `C:\Photos\a.jpg`, `12" vinyl`, `"quoted"`, "a\tb", "a\nb"} {
		expected[key] = fmt.Sprint("/", index)
		input += fmt.Sprintf("\"%s\"\t\"@/%d\"\r\n", strings.ReplaceAll(key, `"`, `""`), index)
	}
	outcome := runImport(input)
	assert.Equal(t, expected, mapKeysToContents(t, outcome))
	assert.Equal(t, putOutcome{lines: outcome.lines}, runImport(input))
}

func TestImportFailsAKeyWhoseURLWasTruncated(t *testing.T) {
	runImport := startPathSource(t)
	require.NoError(t, runImport("1\t@/1\n123\t@/1").err)
	outcome := runImport("1\t@/1\n123\t@/123\n")
	require.ErrorContains(t, outcome.err, "1 of 2 failed")
	assert.Equal(t, map[string]string{"1": "/1"}, mapKeysToContents(t, outcome))
	assert.Contains(t, outcome.stderr, "has another photo")
}

func TestImportKeepsTheIDOfACompleteURLWithoutALineEnd(t *testing.T) {
	runImport := startPathSource(t)
	lines := runImport("1\t@/1?old").lines
	require.Len(t, lines, 1)
	for _, input := range []string{"1\t@/1?old", "1\t@/1?new", "1\t@/1?newer\n", "1\t@/1?newer&Expires=0\n"} {
		assert.Equal(t, putOutcome{lines: lines}, runImport(input), input)
	}
	assert.Equal(t, lines, readManifestLines(t))
}

func TestUnterminatedManifestLineOutlastsFailedImports(t *testing.T) {
	runImport := startPathSource(t)
	lines := runImport("\xff\t@/1\n").lines
	require.NoError(t, os.Truncate(testManifestPath, int64(len(lines[0])-1)))
	require.Error(t, runImport("\xff\t@/1?expired\n").err)
	assert.Equal(t, putOutcome{lines: lines}, runImport("\xff\t@/1\n"))
	assert.Equal(t, lines, readManifestLines(t))
}

func TestImportGivesARepeatedKeyOneID(t *testing.T) {
	runImport := startPathSource(t)
	for _, expectedUploadCount := range []int{2, 0} {
		outcome := runImport(strings.Repeat("1\t@/1\n", 10) + strings.Repeat("2\t@/2\n", 10) + "1\t@/1?signature\n1\t@/other\n")
		assert.ErrorContains(t, outcome.err, "1 of 22 failed")
		assert.Contains(t, outcome.stderr, "line 22 (1): an earlier line")
		assert.Equal(t, expectedUploadCount, outcome.uploadCount)
		assert.Equal(t, map[string]string{"1": "/1", "2": "/2"}, mapKeysToContents(t, outcome))
		assert.Equal(t, slices.Compact(outcome.lines), readManifestLines(t))
	}
}

func TestImportContinuesAfterAnyNumberOfSourceFailures(t *testing.T) {
	createPhotos(t, 1)
	failing := startRawSource(t, func(*http.Request) string { return formatResponse("500 Error", "") })
	working := startRawSource(t, func(*http.Request) string { return formatResponse("200 OK", testContent) })
	var input strings.Builder
	for index := range 2 * maxConsecutiveOutageCount {
		fmt.Fprintf(&input, "%d\t%s\n", index, failing)
	}
	fmt.Fprintf(&input, "last\t%s\n", working)
	outcome := runCommand(nil, func(config Config) error {
		config.Concurrency, config.Timeout = maxConsecutiveOutageCount, testTimeout
		return UploadURLs(t.Context(), config, strings.NewReader(input.String()), URLOptions{})
	})
	assert.ErrorContains(t, outcome.err, "128 of 129 failed")
	assert.Equal(t, map[string]string{"last": testContent}, mapKeysToContents(t, outcome))
}

func TestImportFollowsOnlyRedirectsThatKeepTheQuery(t *testing.T) {
	target := startRawSource(t, func(*http.Request) string { return formatResponse("200 OK", testContent) })
	for _, test := range []struct {
		originalQuery, targetQuery string
		isFollowed                 bool
	}{
		{"id=2", "id=placeholder", false},
		{"id=2", "", false},
		{"id=2", "id=2&id=3", false},
		{"id=2", "id=2&fallback=1", false},
		{"id=2;size=9", "id=3;size=9", false},
		{"id=2&size=9", "size=9&id=2", true},
		{"collection=a", "collection=a&proxied=true", true},
		{"versionId=1&" + testSignature, "versionId=1&rk=e2c69a31&" + testSignature, true},
	} {
		createPhotos(t, 1)
		source := startRawSource(t, func(*http.Request) string {
			return formatResponse("302 Found\r\nLocation: "+target+"/image?"+test.targetQuery, "")
		})
		outcome := runPutURLs(t, "key\t"+source+"/image?"+test.originalQuery+"\n")
		assert.Equal(t, test.isFollowed, outcome.err == nil, test)
		assert.Equal(t, test.isFollowed, outcome.uploadCount == 1, test)
	}
}

func TestImportReadsTheLinesBetweenTwoUnrelatedQuotes(t *testing.T) {
	outcome := startPathSource(t)("\"1\t@/1\n2\t@/2\n3\"\t@/3\n")
	require.NoError(t, outcome.err)
	assert.Equal(t, map[string]string{`"1`: "/1", "2": "/2", `3"`: "/3"}, mapKeysToContents(t, outcome))
}

func TestImportFailsTheLaterLinesOfAFailedKey(t *testing.T) {
	runImport := startPathSource(t)
	failed := runImport("1\t@/first?expired\n1\t@/second\n")
	assert.Zero(t, failed.uploadCount)
	assert.Contains(t, failed.stderr, "line 2 (1): an earlier line has the same key and has failed")
	repeated := runImport("1\t@/first\n1\t@/second\n")
	assert.ErrorContains(t, repeated.err, "1 of 2 failed")
	assert.Equal(t, map[string]string{"1": "/first"}, mapKeysToContents(t, repeated))
}

func TestImportKeepsTheSpacesOfAQuotedKey(t *testing.T) {
	runImport := startPathSource(t)
	for _, input := range []string{" cover \t@/1\n", " \"cover \" \t@/2\n", "\" cover\"\t\" @/1 \"\n"} {
		outcome := runImport(input)
		assert.Equal(t, 1, outcome.uploadCount, input)
		assert.Equal(t, putOutcome{lines: outcome.lines}, runImport(input), input)
	}
	assert.Equal(t, map[string]string{"cover": "/1", "cover ": "/2", " cover": "/1"}, mapKeysToContents(t, putOutcome{lines: readManifestLines(t)}))
}

func TestImportResumesFromKeysInTheirLegacySpelling(t *testing.T) {
	// The values are the cells that 9004693 wrote.
	for inputCell, manifestCell := range map[string]string{
		`"12"" vinyl"`: `"\"12\"\" vinyl\""`, `"scans\tree"`: `"scans\tree"`, `"C:\Photos"`: `"\"C:\\Photos\""`, `"cover "`: "cover",
	} {
		runImport := startPathSource(t)
		lines := runImport(inputCell + "\t@/1\n").lines
		id, _, _ := strings.Cut(lines[0], "\t")
		writeLegacyManifest(t, id+"\t"+manifestCell+"\n")
		assert.Equal(t, putOutcome{lines: lines}, runImport(inputCell+"\t@/1\n"), inputCell)
		assert.Equal(t, putOutcome{lines: lines}, runImport(inputCell+"\t@/1?Expires=0\n"), inputCell)
		writeLegacyManifest(t, id+"\t"+manifestCell+"\n")
		assert.Equal(t, 1, runImport(inputCell+"\t@/other\n").uploadCount, inputCell)
	}
}
