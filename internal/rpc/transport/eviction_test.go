package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
)

func addMember(t *testing.T, set *connectionSet, state connectionState, size int64) *serverConnection {
	socket, _ := net.Pipe()
	member := &serverConnection{connection: newConnection(socket, socket)}
	require.True(t, set.addConnection(member))
	set.setState(member, state)
	require.NoError(t, member.account.chargeMemory(size))
	return member
}

func TestNewIdleConnectionsEvictNoRunningDownload(t *testing.T) {
	for name, limits := range map[string]struct{ connectionCount, memorySize int }{"descriptors": {100, 1 << 30}, "memory": {maxConnectionCount, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				set := newConnectionSet(admission.New(admission.Config{MemoryLimit: int64(limits.memorySize)}))
				set.limit = limits.connectionCount
				download := addMember(t, set, stateClientRequest, 256<<10)
				for range 4 {
					// The socket of a slow client takes its bytes in bursts.
					for range 500 {
						addMember(t, set, stateIdle, 0)
						time.Sleep(2 * evictionGracePeriod / 500)
					}
					download.account.recordProgress(minProgressSize)
				}
				require.LessOrEqual(t, set.countConnections(), 100)
				require.False(t, download.account.isEvicted.Load())
			})
		})
	}
}

func TestNewCostlyRequestsEvictNoRunningDownload(t *testing.T) {
	for _, transferredSize := range []int{0, minProgressSize} {
		synctest.Test(t, func(t *testing.T) {
			set := newConnectionSet(admission.New(admission.Config{MemoryLimit: 16 << 20}))
			download := addMember(t, set, stateClientRequest, 240<<10)
			for range 3 {
				download.account.recordProgress(512 << 10)
				for range 200 {
					addMember(t, set, stateClientRequest, 600<<10).account.recordProgress(transferredSize)
					time.Sleep(10 * time.Millisecond)
				}
			}
			require.False(t, download.account.isEvicted.Load())
		})
	}
}

func TestShutdownWaitsForATransferOnlyWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferDuration = 6 * stallTimeout
		server := newEchoServer(ServerConfig{})
		set := server.connections
		download := addMember(t, set, stateClientRequest, 0)
		addMember(t, set, stateClientRequest, 0)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			server.Drain()
			cancel()
		}()
		for elapsed := time.Duration(0); elapsed < transferDuration; elapsed += time.Second {
			download.account.recordProgress(minProgressSize)
			if elapsed != stallTimeout {
				require.Equal(t, elapsed < stallTimeout, set.countConnections() == 2, elapsed)
			}
			time.Sleep(time.Second)
		}
		require.NoError(t, ctx.Err())
		set.setState(download, stateIdle)
		time.Sleep(time.Second)
		require.Error(t, ctx.Err())
	})
}
