package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const plainHTTPRequest = "GET / HTTP/1.1\r\nHost: server\r\n\r\n"

var (
	largeReplyMethod = Method[[]uint32, []byte]{ID: 20, Name: "LargeReply", Scope: auth.ScopeRead}
	pendingMethod    = Method[[]uint32, struct{}]{ID: 21, Name: "Pending", Scope: auth.ScopeRead, IsMultiplexed: true}
)

// memoryScenario makes a server hold at least minSize bytes for one anonymous connection, which then stalls.
type memoryScenario struct {
	isEncrypted bool
	input       []byte
	minSize     int64
}

func encodeCalls(t testing.TB, methodID uint8, request any, multiplexedCount int) []byte {
	stream := new(memoryConn)
	sender := newConnection(stream, stream)
	for index := range max(multiplexedCount, 1) {
		require.NoError(t, sender.writeFrame(frameHeader{methodID: methodID, callID: uint32(min(index+1, multiplexedCount))}, request, Body{}))
	}
	return stream.output.Bytes()
}

func formatUnfinishedHeader(fieldCount, valueSize int) string {
	header := bytes.NewBufferString(strings.TrimSuffix(plainHTTPRequest, "\r\n"))
	for index := range fieldCount {
		fmt.Fprintf(header, "%x:%s\n", index, strings.Repeat("a", valueSize))
	}
	return header.String()
}

func listMemoryScenarios(t testing.TB) map[string]memoryScenario {
	partialHello := append([]byte{tlsMarker, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, maxRecordSize-4)...)
	return map[string]memoryScenario{
		"idle RPC":           {input: encodeCalls(t, probeMethod.ID, nil, 0), minSize: 6 << 10},
		"idle RPC with TLS":  {isEncrypted: true, input: encodeCalls(t, probeMethod.ID, nil, 0), minSize: 12 << 10},
		"idle HTTPS":         {isEncrypted: true, input: []byte(plainHTTPRequest), minSize: 24 << 10},
		"partial handshake":  {input: partialHello, minSize: 48 << 10},
		"header fields":      {isEncrypted: true, input: []byte(formatUnfinishedHeader(250, 120)), minSize: 80 << 10},
		"pipelined fields":   {input: []byte(formatUnfinishedHeader(1, readBufferSize) + "\r\n" + formatUnfinishedHeader(700, 0)), minSize: 80 << 10},
		"pending calls":      {input: encodeCalls(t, pendingMethod.ID, make([]uint32, 1000), 40), minSize: 40 * 20 << 10},
		"unread reply":       {input: encodeCalls(t, largeReplyMethod.ID, nil, 0), minSize: largeReplySize},
		"queued replies":     {input: encodeCalls(t, largeReplyMethod.ID, nil, 3), minSize: 3 * largeReplySize},
		"unread file by TLS": {isEncrypted: true, input: encodeCalls(t, readMethod.ID, 0, 0), minSize: progressSize},
	}
}

// largeReplySize exceeds what the sockets take from a reply that is not read.
const largeReplySize = 2 << 20

func startMemoryServer(t testing.TB, memoryLimit int64) testServer {
	server := startServer(t, ServerConfig{Security: Security{Keys: createKeyring(t)}, Admission: admission.New(admission.Config{MemoryLimit: memoryLimit})})
	reply := make([]byte, largeReplySize)
	server.setReadReply(Body{Section: vfs.Section{File: createFile(t, reply), Length: largeReplySize}}, nil)
	largeReplyMethod.Handle(server.Server, func(context.Context, *Call, *[]uint32) (*[]byte, error) { return &reply, nil })
	pendingMethod.Handle(server.Server, func(ctx context.Context, _ *Call, _ *[]uint32) (*struct{}, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	return server
}

// startScenario returns the socket, so that the caller holds no TLS state. The server may already have evicted it.
func (s testServer) startScenario(t testing.TB, scenario memoryScenario) net.Conn {
	socket := s.dialRaw(t, nil)
	require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(4096))
	stream := socket
	if scenario.isEncrypted {
		config := s.config.Keys.GetFingerprint().NewTLSConfig()
		applyTLSDefaults(config)
		stream = tls.Client(socket, config)
	}
	_, _ = stream.Write(scenario.input)
	return socket
}

func (s testServer) waitForCharge(t testing.TB, minSize int64) {
	require.Eventually(t, func() bool { return s.connections.memory.GetUsedSize() >= minSize }, testTimeout/2, pollInterval)
}

func TestConnectionIsChargedForWhatItHoldsUntilItEnds(t *testing.T) {
	t.Parallel()
	for name, scenario := range listMemoryScenarios(t) {
		t.Run(name, func(t *testing.T) {
			server := startMemoryServer(t, 0)
			socket := server.startScenario(t, scenario)
			server.waitForCharge(t, scenario.minSize)
			require.NoError(t, socket.Close())
			require.Eventually(t, func() bool { return server.connections.memory.GetUsedSize() == 0 }, testTimeout, pollInterval)
		})
	}
}

func TestIdleConnectionStaysChargedForTheStringsThatItKeeps(t *testing.T) {
	t.Parallel()
	const size = 30_000
	measureCharge := func(serverName, query, padding string) int64 {
		server := startServer(t, ServerConfig{Security: Security{Keys: createKeyring(t)}})
		stream := tls.Client(server.dialRaw(t, nil), &tls.Config{ServerName: serverName, InsecureSkipVerify: true}) //nolint:gosec // No certificate has such a name.
		_, err := fmt.Fprintf(stream, "GET /?%s HTTP/1.1\r\nHost: server\r\nPadding: %s\r\n\r\n", query, padding)
		require.NoError(t, err)
		_, err = http.ReadResponse(bufio.NewReader(stream), nil) //nolint:bodyclose // It is empty.
		require.NoError(t, err)
		server.connections.mutex.Lock()
		member := slices.Collect(maps.Keys(server.connections.members))[0]
		server.connections.mutex.Unlock()
		require.Eventually(t, func() bool { return member.getState() == stateIdle }, testTimeout, pollInterval)
		// The buffers of TLS depend on the timing of the segments. The end of the connection orders the read of their size.
		charge := member.account.size.Load()
		require.NoError(t, stream.Close())
		require.Eventually(t, func() bool { return server.connections.countConnections() == 0 }, testTimeout, pollInterval)
		return charge - int64(member.Conn.(*tls.Conn).NetConn().(*tlsSocket).inputSize)
	}
	text := strings.Repeat("a", size)
	// The charge of the last read varies by up to 16 KiB.
	minCharge := int64(connectionCharge + tlsCharge + httpCharge - tlsInputAllowance + size)
	require.Less(t, measureCharge("server", "", text), minCharge)
	require.GreaterOrEqual(t, measureCharge("server", text, ""), minCharge)
	require.GreaterOrEqual(t, measureCharge(text, "", ""), minCharge)
}

func TestFinishedRequestsLeaveNoCharge(t *testing.T) {
	t.Parallel()
	server := startMemoryServer(t, 0)
	token, err := server.config.Keys.IssueToken(0, auth.ScopeRead, time.Hour)
	require.NoError(t, err)
	client := newTestClient(t, ClientConfig{Token: token})
	httpClient := &http.Client{Transport: &http.Transport{DialTLSContext: NewDialer(ClientConfig{Token: token}).DialContext, MaxConnsPerHost: 1}}
	for range 30 {
		for _, body := range []Body{{}, {AvoidsDial: true}} {
			_, reply, err := probeMethod.CallWithBody(t.Context(), client, server.peer, nil, body)
			require.NoError(t, err)
			reply.Release()
		}
		_, err = readMethod.Call(t.Context(), client, server.peer, nil)
		require.NoError(t, err)
		_, err = largeReplyMethod.Call(t.Context(), client, server.peer, nil)
		require.NoError(t, err)
		response, err := httpClient.Get("https://" + server.peer.Address)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.Eventually(t, func() bool {
		return server.connections.memory.GetUsedSize() <= int64(server.connections.countConnections())*(connectionCharge+tlsCharge+httpCharge)
	}, testTimeout, pollInterval)
}

func TestShortMemoryEvictsTheLargestHoldersAndNoOtherCaller(t *testing.T) {
	t.Parallel()
	scenarios := listMemoryScenarios(t)
	for _, name := range []string{"header fields", "pending calls", "unread reply", "queued replies", "unread file by TLS"} {
		t.Run(name, func(t *testing.T) {
			scenario := scenarios[name]
			server := startMemoryServer(t, max(16*scenario.minSize, 4<<20))
			unblock, nodeResult := server.startBlockedCall(t.Context(), newTestClient(t, ClientConfig{Security: server.config.Security}), Body{})
			ordinary := server.dialRaw(t, nil)
			responses, maxCount := bufio.NewReader(ordinary), int(server.connections.memory.GetLimit()/scenario.minSize)
			for range 2 * maxCount {
				server.startScenario(t, scenario)
				_, err := io.WriteString(ordinary, plainHTTPRequest)
				require.NoError(t, err)
				_, err = http.ReadResponse(responses, nil) //nolint:bodyclose // It is empty.
				require.NoError(t, err)
			}
			require.Eventually(t, func() bool { return server.connections.countConnections() <= maxCount+2 }, testTimeout/2, pollInterval)
			close(unblock)
			require.NoError(t, <-nodeResult)
		})
	}
}

func TestPhotoBuffersTakeBackWhatIdleConnectionsHaveBorrowed(t *testing.T) {
	t.Parallel()
	const memoryLimit, connectionCount = 1 << 20, 100
	server := startMemoryServer(t, memoryLimit)
	for range connectionCount {
		server.dialRaw(t, nil)
	}
	server.waitForCharge(t, connectionCount*connectionCharge)
	reservation := server.config.Admission.NewReservation(admission.DownloadPool)
	defer reservation.Release()
	require.NoError(t, reservation.GrowTo(t.Context(), memoryLimit/2))
	_, err := probeMethod.Call(t.Context(), newTestClient(t, ClientConfig{}), server.peer, nil)
	require.NoError(t, err)
	require.LessOrEqual(t, server.connections.countConnections(), memoryLimit/2/connectionCharge)
}

func TestAnonymousCallsDoNotSerializeThoseOfOtherConnections(t *testing.T) {
	t.Parallel()
	server := startMemoryServer(t, 0)
	server.clientCallCount.Add(2 * maxClientCallGoroutines)
	for config, callCount := range map[*ClientConfig]int{{}: minCallGoroutinesPerConnection, {Security: server.config.Security}: 4 * minCallGoroutinesPerConnection} {
		var started, finished sync.WaitGroup
		started.Add(callCount)
		pendingMethod.Handle(server.Server, func(context.Context, *Call, *[]uint32) (*struct{}, error) {
			started.Done()
			started.Wait()
			return nil, nil
		})
		client := newTestClient(t, *config)
		for range callCount {
			finished.Go(func() {
				_, err := pendingMethod.CallWithTimeout(t.Context(), testTimeout/2, client, server.peer, nil)
				assert.NoError(t, err)
			})
		}
		finished.Wait()
	}
}

// BenchmarkConnectionMemory reports a server's heap and stack bytes for one connection of each scenario, and its charge.
// The former include the dialing side's socket.
func BenchmarkConnectionMemory(b *testing.B) {
	for name, scenario := range listMemoryScenarios(b) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				server, count := startMemoryServer(b, 4<<30), min(2000, 100<<20/scenario.minSize)
				initialBytes := measureMemory()
				for range count {
					server.startScenario(b, scenario)
				}
				time.Sleep(time.Second)
				b.ReportMetric((measureMemory()-initialBytes)/float64(count), "B/connection")
				b.ReportMetric(float64(server.connections.memory.GetUsedSize()/count), "charged-B/connection")
				server.connections.closeFinished(0)
			}
		})
	}
}
