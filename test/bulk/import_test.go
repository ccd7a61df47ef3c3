package bulk

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestImportFromSeaweedFS(t *testing.T) {
	binary, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on PATH")
	}
	t.Parallel()
	port := harness.ReserveSeaweedPorts(t)
	source, err := seaweed.Start(t.Context(), seaweed.Config{Binary: binary, Directory: t.TempDir(), ServerCount: 3, RackCount: 3, VolumeCount: 2, BasePort: port})
	require.NoError(t, err)
	defer func() { assert.NoError(t, source.Close()) }()

	// SeaweedFS stores the compressible photos with gzip. Its master redirects each read to a volume server.
	contents, urlPath := map[string][]byte{}, filepath.Join(t.TempDir(), "urls.tsv")
	var lines bytes.Buffer
	var deletedKey string
	for index := range 60 {
		content := harness.GenerateContent(1 + index*index*1000)
		if index%2 == 1 {
			content = bytes.Repeat([]byte("text "), index*1000)
		}
		reference, err := source.Put(t.Context(), 0, content)
		require.NoError(t, err)
		fmt.Fprintf(&lines, "%s\thttp://127.0.0.1:%d/%[1]s\n", reference.ID, port+index%4)
		if contents[reference.ID] = content; index == 0 {
			require.NoError(t, source.Delete(t.Context(), 0, reference))
			deletedKey = reference.ID
		}
	}
	require.NoError(t, os.WriteFile(urlPath, lines.Bytes(), 0o600))
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	output, err := cluster.TryCommand("put", "--from-urls", urlPath)
	require.ErrorContains(t, err, "line 1 ("+deletedKey+"): download: the source replied 404")
	keys := parseTable(t, output)
	require.Len(t, keys, len(contents)-1, err)
	for id, key := range keys {
		require.True(t, bytes.Equal(contents[key], getPhoto(cluster, id).Content), key)
	}
}

func TestImportResumesAfterAKill(t *testing.T) {
	t.Parallel()
	const keyCount, servedCount = 200, 80
	var requestCount, requestLimit atomic.Int64
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > requestLimit.Load() {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, "II*\x00", request.URL.Path)
	}))
	defer source.Close()
	cluster, directory := harness.Start(t, localcluster.Config{MasterCount: 1}), t.TempDir()
	var lines bytes.Buffer
	for index := range keyCount {
		fmt.Fprintf(&lines, "/%d\t%s/%[1]d?signature=1\n", index, source.URL)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "urls.tsv"), lines.Bytes(), 0o600))
	argv := strings.Fields(harness.Binary + " put --manifest new-ids.tsv --from-urls urls.tsv")
	requestLimit.Store(servedCount)
	killAfterLines(t, newCommand(cluster, directory, argv...), servedCount)

	requestLimit.Store(2 * keyCount)
	output, err := newCommand(cluster, directory, argv...).Output()
	require.NoError(t, err)
	keys := parseTable(t, string(output))
	require.Equal(t, keys, parseTable(t, readFile(t, directory, "new-ids.tsv")))
	require.Len(t, keys, keyCount)
	require.Len(t, parseTable(t, cluster.RunCommand("list")), keyCount)
	for id, key := range keys {
		photo := getPhoto(cluster, id)
		require.Equal(t, "II*\x00"+key, string(photo.Content))
		require.Equal(t, "image/tiff", photo.ContentType)
	}
}
