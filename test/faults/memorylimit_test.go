package faults

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/server"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// maxResidentSize is the documented memory of a server with default flags.
const maxResidentSize = 1 << 30

func requireBoundedMemory(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	var peakSize uint64
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		peakSize = max(peakSize, status.VmHWM)
	}
	t.Logf("peak resident size: %d MiB", peakSize>>20)
	require.Less(t, peakSize, uint64(maxResidentSize))
}

// startStalledClient sends request, and then neither sends nor reads until the test ends.
func startStalledClient(t *testing.T, node *localcluster.Node, request []byte) {
	// The segments of loopback are so large that the kernel would buffer a whole photo.
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
		})
	}}
	connection, err := dialer.Dial("tcp", node.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	// The server may refuse the request, or stop reading it.
	go func() { _, _ = connection.Write(request) }()
}

func TestStalledHTTPClientsFailNoOtherRequest(t *testing.T) {
	const stalledSize, uploadSize, readerCount, senderCount = 2_000_000, 300_000, 1500, 2500
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{ServerCount: clustermap.ShardCount})
	large, err := cluster.TryUpload(stalledSize)
	require.NoError(t, err)
	target := cluster.Servers()[0]
	for range readerCount {
		startStalledClient(t, target, fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", large.Path()))
	}
	partialUpload := fmt.Appendf(nil, "POST /v1/photos HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", stalledSize, make([]byte, 40_000))
	for range senderCount {
		startStalledClient(t, target, partialUpload)
	}
	ordinary, err := cluster.TryUpload(uploadSize)
	require.NoError(t, err)
	for endTime := time.Now().Add(4 * time.Second); time.Now().Before(endTime); {
		for _, photo := range []*harness.Photo{ordinary, large} {
			status, body, err := cluster.SendRequest(target, http.MethodGet, photo.Path(), nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(photo.Content, body), "status %d: %.200s", status, body)
			status, body, err = cluster.SendRequest(target, http.MethodPost, "/v1/photos", photo.Content)
			require.NoError(t, err)
			require.Equal(t, http.StatusCreated, status, "%s", body)
		}
	}
	requireBoundedMemory(t, target)
}

func TestLargestPhotosWithFourServersDownStayWithinTheMemoryBound(t *testing.T) {
	const largeCount, clientCount = 10, 32
	cluster, ordinary := harness.StartSealed(t, localcluster.Config{ServerCount: clustermap.ShardCount}, 20)
	var large []*harness.Photo
	for range largeCount {
		photo, err := cluster.TryUpload(server.DefaultMaxPhotoSize)
		require.NoError(t, err)
		large = append(large, photo)
	}
	cluster.SealAll()
	members := cluster.ListMembers(large[0])
	cluster.KillNodes(members[:clustermap.ParityShardCount]...)
	survivors := members[clustermap.ParityShardCount:]

	var clients sync.WaitGroup
	var successCount atomic.Int64
	endTime := time.Now().Add(8 * time.Second)
	for index := range clientCount {
		clients.Go(func() {
			for photo := large[index%largeCount]; time.Now().Before(endTime); {
				// An evicted transfer ends with a short body.
				if status, body, err := cluster.SendRequest(survivors[index%2], http.MethodGet, photo.Path(), nil); err == nil && status == http.StatusOK {
					assert.True(t, bytes.Equal(photo.Content, body))
					successCount.Add(1)
				}
			}
		})
	}
	for index := 0; time.Now().Before(endTime); index++ {
		photo := ordinary[index%len(ordinary)]
		status, body, err := cluster.SendRequest(survivors[0], http.MethodGet, photo.Path(), nil)
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(photo.Content, body), "status %d: %.200s", status, body)
	}
	clients.Wait()
	t.Logf("%d large photos were read", successCount.Load())
	require.NotZero(t, successCount.Load())
	requireBoundedMemory(t, survivors...)
}
