package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

var multiplexed = Body{MaxReplySize: MaxMultiplexedReplySize}

// simulation is a server and a client on an in-memory network of 10 MB/s, under a fake clock.
type simulation struct {
	testServer
	client        *Client
	network       *memnet.Network
	serverMachine *memnet.Machine
	dialCount     atomic.Int64
}

func runSimulation(t *testing.T, test func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 10e6
		s := &simulation{testServer: testServer{newEchoServer(ServerConfig{}), Peer{Address: "server:1"}}, network: memnet.New()}
		s.serverMachine = s.network.AddMachine(s.peer.Address, bytesPerSecond)
		listener, clientMachine := s.serverMachine.Listen(), s.network.AddMachine("client:1", bytesPerSecond)
		go func() { _ = s.Serve(listener, nil) }()
		s.client = NewClient(ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			s.dialCount.Add(1)
			return clientMachine.Dial(ctx, network, address)
		}})
		defer time.Sleep(time.Minute)
		defer s.Drain()
		defer s.client.Close()
		test(t, s)
	})
}

func (s *simulation) callRead(ctx context.Context, body Body) error {
	_, reply, err := readMethod.CallWithBody(ctx, s.client, s.peer, nil, body)
	reply.Release()
	return err
}

// dialWithoutLossCounter hides the TCP socket. Saturated CPUs cause retransmissions on loopback, after which calls use the pool.
func dialWithoutLossCounter(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return struct{ net.Conn }{socket}, nil
}

func TestConcurrentCallsShareOneConnection(t *testing.T) {
	for name, security := range map[string]Security{"plain": {}, "TLS and key": {Keys: createKeyring(t)}} {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, ServerConfig{Security: security}), newTestClient(t, ClientConfig{Security: security, DialContext: dialWithoutLossCounter})
			contents := generateBytes(MaxMultiplexedReplySize)
			file := createFile(t, contents)
			readMethod.Handle(server.Server, func(_ context.Context, call *Call, size *int64) (*struct{}, error) {
				call.Reply = Body{Parts: [][]byte{contents[:*size/4]}, Section: vfs.Section{File: file, Offset: *size / 4, Length: *size - *size/4}}
				return nil, nil
			})
			unblock, result := server.startBlockedCall(t.Context(), client, multiplexed)
			var group errgroup.Group
			for size := int64(0); size <= MaxMultiplexedReplySize; size += 4099 {
				group.Go(func() error {
					_, reply, err := readMethod.CallWithBody(t.Context(), client, server.peer, &size, multiplexed)
					if err == nil && !bytes.Equal(contents[:size], reply.Bytes) {
						return fmt.Errorf("wrong reply of %d bytes", size)
					}
					return err
				})
			}
			require.NoError(t, group.Wait())
			close(unblock)
			require.NoError(t, <-result)
			require.Equal(t, 1, server.connections.countConnections())
		})
	}
}

func TestCancelFrameEndsTheHandlerAndKeepsTheConnection(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var handlerErr atomic.Value
		blockMethod.Handle(s.Server, func(ctx context.Context, _ *Call, _ *struct{}) (*struct{}, error) {
			<-ctx.Done()
			handlerErr.Store(ctx.Err())
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, _, err := blockMethod.CallWithBody(ctx, s.client, s.peer, nil, multiplexed)
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, context.Canceled, handlerErr.Load())
		time.Sleep(2 * drainTimeout)
		require.NoError(t, s.callRead(t.Context(), multiplexed))
		require.EqualValues(t, 1, s.dialCount.Load())
	})
}

func TestCancellationAtAnyTimeKeepsTheConnection(t *testing.T) {
	for name, body := range map[string]Body{"multiplexed": multiplexed, "pooled": {}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				s.setReadReply(Body{Parts: [][]byte{generateBytes(500 << 10)}}, nil)
				for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 3 * time.Millisecond {
					ctx, cancel := context.WithCancel(t.Context())
					time.AfterFunc(delay, cancel)
					_ = s.callRead(ctx, body)
					time.Sleep(2 * drainTimeout)
				}
				require.NoError(t, s.callRead(t.Context(), body))
				require.EqualValues(t, 1, s.dialCount.Load())
			})
		})
	}
}

func TestCanceledReplyDoesNotOccupyASlowLink(t *testing.T) {
	const bytesPerSecond, replySize = 500_000, 500_000
	for name, delay := range map[string]time.Duration{"before the header": 10 * time.Millisecond, "in the body": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				client := NewClient(ClientConfig{DialContext: s.network.AddMachine("slow:1", bytesPerSecond).Dial})
				defer client.Close()
				require.NoError(t, s.callEcho(t.Context(), client))
				s.setReadReply(Body{Parts: [][]byte{generateBytes(replySize)}}, nil)
				ctx, cancel := context.WithTimeout(t.Context(), delay)
				defer cancel()
				_, _, err := readMethod.CallWithBody(ctx, client, s.peer, nil, Body{})
				require.ErrorIs(t, err, context.DeadlineExceeded)
				time.Sleep(2 * drainTimeout)
				require.Zero(t, len(client.findEndpoint(s.peer.Address).idle), "the connection has received the whole reply")
			})
		})
	}
}

func TestReplyWithoutABodyPassesQueuedBodies(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.setReadReply(Body{Parts: [][]byte{generateBytes(500_000)}}, nil)
		var group errgroup.Group
		for range 40 {
			group.Go(func() error { return s.callRead(t.Context(), multiplexed) })
		}
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, s.client.Probe(t.Context(), s.peer.Address, 300*time.Millisecond), "the bodies take 2 s")
		require.NoError(t, group.Wait())
	})
}

func TestMultiplexerIsReplacedIfItsRepliesStop(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.setReadReply(Body{Parts: [][]byte{generateBytes(10_000)}}, nil)
		s.serverMachine.DropLargeSegments(1500)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, s.callRead(ctx, multiplexed), context.DeadlineExceeded)
		time.Sleep(drainTimeout + time.Second)
		require.NoError(t, s.client.Probe(t.Context(), s.peer.Address, time.Second))
	})
}

func TestEndOfAPartitionIsNoticedWithinTheConnectInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endTime := time.Now().Add(3200 * time.Millisecond)
		client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if time.Now().Before(endTime) {
				<-ctx.Done()
			}
			return nil, io.ErrClosedPipe
		}})
		require.ErrorIs(t, client.Probe(t.Context(), "server:1", time.Minute), errcode.Unreachable)
		require.Less(t, time.Since(endTime), connectInterval)
	})
}

func TestShutdownFinishesMultiplexedCallsAndRefusesNewOnes(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		unblock, result := s.startBlockedCall(t.Context(), s.client, multiplexed)
		go s.Drain()
		time.Sleep(time.Second)
		require.ErrorIs(t, s.callRead(t.Context(), multiplexed), errcode.Unreachable)
		close(unblock)
		require.NoError(t, <-result)
	})
}

func TestShutdownWaitsForTheHandlerOfAClosedConnection(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var hasReturned atomic.Bool
		readMethod.Handle(s.Server, func(context.Context, *Call, *int64) (*struct{}, error) {
			time.Sleep(3 * time.Second)
			hasReturned.Store(true)
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, s.callRead(ctx, multiplexed), context.DeadlineExceeded)
		s.client.Close()
		require.NoError(t, s.Shutdown(t.Context()))
		require.True(t, hasReturned.Load())
	})
}

func TestConnectionRunsABoundedNumberOfCalls(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var runningCount, refusedCount atomic.Int64
		method, unblock := nodeMethod, make(chan struct{})
		method.IsMultiplexed = true
		method.Handle(s.Server, func(context.Context, *Call, *[]uint64) (*[]uint64, error) {
			runningCount.Add(1)
			<-unblock
			return nil, nil
		})
		var group errgroup.Group
		for range maxPendingCallCount + 10 {
			group.Go(func() error {
				_, err := method.Call(t.Context(), s.client, s.peer, nil)
				if errors.Is(err, errcode.Overloaded) {
					refusedCount.Add(1)
					return nil
				}
				return err
			})
		}
		time.Sleep(time.Second)
		assert.EqualValues(t, maxCallGoroutinesPerConnection+1, runningCount.Load())
		close(unblock)
		require.NoError(t, group.Wait())
		require.EqualValues(t, 10, refusedCount.Load())
	})
}

func TestStartDeadlineReachesTheHandler(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var received time.Time
		readMethod.Handle(s.Server, func(ctx context.Context, _ *Call, _ *int64) (*struct{}, error) {
			received = wait.GetStartDeadline(ctx)
			return nil, nil
		})
		for _, body := range []Body{multiplexed, {}} {
			require.NoError(t, s.callRead(t.Context(), body))
			require.Zero(t, received)
			deadline := time.Now().Add(2 * time.Second)
			require.NoError(t, s.callRead(wait.WithStartDeadline(t.Context(), deadline), body))
			require.WithinDuration(t, deadline, received, 2*time.Millisecond)
		}
	})
}

func TestLastConnectionsOutliveTheOthers(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		unblock, result := s.startBlockedCall(t.Context(), s.client, Body{})
		require.NoError(t, s.callRead(t.Context(), Body{}))
		require.NoError(t, s.callRead(t.Context(), multiplexed))
		close(unblock)
		require.NoError(t, <-result)
		require.Equal(t, 3, s.connections.countConnections())
		time.Sleep(lastConnectionLifetime - time.Second)
		require.Equal(t, 2, s.connections.countConnections())
		time.Sleep(2 * expiryInterval)
		require.Zero(t, s.connections.countConnections())
	})
}

// answerAsPreviousRelease answers the requests on socket as commit f728bdf does, which closes it on an extended header.
func answerAsPreviousRelease(socket net.Conn) {
	defer socket.Close()
	for accepted := newConnection(socket, socket); ; {
		header, err := accepted.readHeader()
		if err != nil || header.getSize() != headerSize {
			return
		}
		if _, err = accepted.readMessage(header); err != nil {
			return
		}
		_ = accepted.writeFrame(frameHeader{kind: kindResponse, methodID: header.methodID}, struct{}{}, Body{})
	}
}

func TestNodeOfThePreviousReleaseGetsNoExtendedHeaderUntilItsUpgrade(t *testing.T) {
	server := startServer(t, ServerConfig{})
	var previous []net.Conn
	isUpgraded := false
	client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isUpgraded {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		local, remote := net.Pipe()
		previous = append(previous, remote)
		go answerAsPreviousRelease(remote)
		return local, nil
	}})
	callThreeTimes := func() {
		for range 3 {
			body := Body{MaxReplySize: 1, ReplyTransfer: new(peertable.Transfer)}
			_, _, err := readMethod.CallWithBody(wait.WithStartDeadline(t.Context(), time.Now().Add(testTimeout)), client, server.peer, nil, body)
			require.NoError(t, err)
		}
	}
	callThreeTimes()
	require.Len(t, previous, 1)
	isUpgraded = true
	require.NoError(t, previous[0].Close())
	callThreeTimes()
	require.NotNil(t, client.findEndpoint(server.peer.Address).multiplexer.Load())
}
