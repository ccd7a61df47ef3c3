package s3_test

import (
	"bytes"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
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
