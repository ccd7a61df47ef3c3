package faults

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// floodClientCount is several times the slots of a server's reads and uploads.
const floodClientCount = 600

// requireServiceBesideFlood calls sendRequest in a closed loop, and requires that check succeeds meanwhile.
func (c *cluster) requireServiceBesideFlood(sendRequest func(clientIndex int), check func()) {
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for index := range floodClientCount {
		clients.Go(func() {
			for sendRequest(index); wait.Sleep(ctx, 200*time.Millisecond); {
				sendRequest(index)
			}
		})
	}
	for ctx.Err() == nil {
		check()
	}
}

func (c *cluster) requireStatus(expected int, gateway *localcluster.Node, method, path string, body []byte) {
	status, response, err := c.SendRequest(gateway, method, path, body)
	require.NoError(c.T, err)
	require.Equal(c.T, expected, status, "%.200s", response)
}

func TestFloodOfDeletesFailsNoUploadOrRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ServerCount: clustermap.ShardCount})
	photos := c.UploadPhotos(floodClientCount + 1)
	c.SealAll()
	c.Apply(c.Kill, c.Servers()[1])
	gateway := c.Servers()[0]
	c.requireServiceBesideFlood(func(index int) { _, _, _ = c.SendRequest(gateway, http.MethodDelete, photos[index].Path(), nil) }, func() {
		c.requireStatus(http.StatusCreated, gateway, http.MethodPost, "/v1/photos", harness.GenerateContent(1000))
		c.requireStatus(http.StatusOK, gateway, http.MethodGet, photos[floodClientCount].Path(), nil)
	})
}

func TestUnreadableAndInventedVolumesFailNoOtherRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ServerCount: 20})
	readable, unreadable := c.createSealedVolume(), c.createSealedVolume()
	for len(excludeNodes(unreadable.listMembers(), readable.listMembers()...)) == 0 {
		unreadable = c.createSealedVolume()
	}
	exclusive := excludeNodes(unreadable.listMembers(), readable.listMembers()...)
	paused := append(exclusive, excludeNodes(unreadable.listMembers(), exclusive...)...)[:clustermap.ParityShardCount+1]
	gateway, livePhoto, lostPhoto := excludeNodes(c.Servers(), paused...)[0], readable.listLivePhotos(0)[0], unreadable.listLivePhotos(0)[0]
	c.Apply(c.Pause, paused...)
	c.requireServiceBesideFlood(func(index int) {
		id := decodeID(lostPhoto)
		if index%2 == 0 {
			id.Volume = clustermap.VolumeID(rand.Uint32())
		}
		_, _, _ = c.SendRequest(gateway, http.MethodGet, "/v1/photos/"+id.String(), nil)
	}, func() { c.requireStatus(http.StatusOK, gateway, http.MethodGet, livePhoto.Path(), nil) })
}
