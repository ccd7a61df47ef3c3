package s3_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// testConnectionLimit opens more unresponsive connections than the gateway has descriptors.
func testConnectionLimit(t *testing.T, cluster *harness.Cluster) {
	g := newGateway(t, cluster, indextest.NewSQLiteURL(t))
	g.descriptorLimit = 400
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	bucket, content := g.createBucket(t), harness.GenerateContent(1000)
	for range 2 * g.descriptorLimit {
		connection, err := net.Dial("tcp", g.address)
		require.NoError(t, err)
		defer connection.Close()
	}
	// Without eviction, the next connection would wait for the 30 s timeout of the others.
	g.httpClient.CloseIdleConnections()
	g.httpClient.Timeout = 10 * time.Second
	require.Equal(t, http.StatusOK, g.sendSigned(t, http.MethodPut, *bucket+"/key", content).status)
	require.True(t, bytes.Equal(content, g.sendSigned(t, http.MethodGet, *bucket+"/key", nil).body))
}

// testDownloadKeepsItsMemory lets new requests ask for all memory while a download sends its first photo.
func testDownloadKeepsItsMemory(t *testing.T, g *gateway) {
	name := index.Name{Bucket: *g.createBucket(t), Key: "key"}
	content := g.putRandom(t, &name.Bucket, name.Key, 2*photoSize)
	store := objectstore.Store{Index: g.openIndex(t), Client: g.cluster.Client, Admission: admission.New(admission.Config{})}
	var competitors sync.WaitGroup
	defer competitors.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var received []byte
	require.NoError(t, store.ReadObject(ctx, name, func(content *index.Content) (objectstore.Range, error) {
		return objectstore.Range{End: content.Size}, nil
	}, func(chunk []byte, _ *admission.Reservation) error {
		if received == nil {
			for range 64 {
				competitors.Go(func() { _ = store.Admission.NewReservation(admission.DownloadPool).GrowTo(ctx, photoSize) })
			}
			time.Sleep(100 * time.Millisecond)
		}
		received = append(received, chunk...)
		return nil
	}))
	require.True(t, bytes.Equal(content, received))
}
