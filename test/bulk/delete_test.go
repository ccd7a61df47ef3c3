package bulk

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func recordDeletes(photos []*harness.Photo) {
	for _, photo := range photos {
		_ = photo.RecordDelete(func() error { return nil })
	}
}

func TestBatchInterfacesDeleteExactlyTheirPhotosWithAMemberPaused(t *testing.T) {
	cluster, sealed := harness.StartSealed(t, localcluster.Config{ServerCount: clustermap.ShardCount}, 150)
	writable := cluster.UploadPhotos(150)
	kept, wrongID := sealed[0], decodeID(sealed[0])
	wrongID.Checksum++
	paused := cluster.ListMembers(kept)[0]
	live := cluster.ListServersExcept(paused)
	cluster.Apply(cluster.Pause, paused)
	takePhotos := func(start int) []*harness.Photo {
		return append(sealed[start:start+40:start+40], writable[start:start+40]...)
	}

	photos := takePhotos(1)
	unknownID, err := client.ParseID(wrongID.String())
	require.NoError(t, err)
	ids := []client.ID{unknownID, photos[0].ID}
	for _, photo := range photos {
		ids = append(ids, photo.ID)
	}
	errs := cluster.Client.DeleteBatch(t.Context(), ids)
	require.ErrorIs(t, errs[0], client.ErrNotFound)
	require.Equal(t, make([]error, len(ids)-1), errs[1:])
	recordDeletes(photos)

	photos = takePhotos(41)
	body, err := json.Marshal(map[string]any{"ids": strings.Fields(wrongID.String() + " malformed " + formatIDs(photos...))})
	require.NoError(t, err)
	status, body, err := cluster.SendRequest(live[0], http.MethodPost, "/v1/deletes", body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)
	var response struct{ Results []struct{ Status int } }
	require.NoError(t, json.Unmarshal(body, &response))
	require.Len(t, response.Results, 2+len(photos))
	for index, result := range response.Results {
		require.Equal(t, []int{http.StatusNotFound, http.StatusBadRequest, http.StatusNoContent}[min(index, 2)], result.Status, "result %d", index)
	}
	recordDeletes(photos)

	// The repeats make the input longer than one group.
	photos = takePhotos(81)
	const repeatCount = 30
	command := newCommand(cluster, t.TempDir(), harness.Binary, "delete", "-")
	var stdout, stderr strings.Builder
	command.Stdin = strings.NewReader("malformed\n" + strings.Repeat(formatIDs(photos...), repeatCount) + wrongID.String())
	command.Stdout, command.Stderr = &stdout, &stderr
	require.Error(t, command.Run())
	require.Equal(t, repeatCount*len(photos), strings.Count(stdout.String(), "Deleted "), stderr.String())
	for _, expected := range []string{"line 1:", "line 2402:", "2 of 2402 failed"} {
		require.Contains(t, stderr.String(), expected)
	}
	recordDeletes(photos)

	require.Less(t, cluster.SumCounter("bellstore_delete_batches_total", live...), cluster.SumCounter("bellstore_coordinated_deletes_total", live...)/2)
	cluster.Apply(cluster.Resume, paused)
	cluster.VerifyPhotos(paused, live[0])
}
