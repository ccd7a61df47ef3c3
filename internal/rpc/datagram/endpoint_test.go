package datagram

import (
	"bytes"
	"encoding/hex"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

var testAddress = netip.MustParseAddrPort("127.0.0.1:1")

// scriptedSocket keeps the packets that are sent, and lets a test deliver any bytes.
type scriptedSocket struct {
	sent   [][]byte
	handle func([]Packet)
}

func (s *scriptedSocket) ReceivePackets(handle func([]Packet)) { s.handle = handle }
func (s *scriptedSocket) Close() error                         { return nil }

func (s *scriptedSocket) SendPackets(packets []Packet) {
	for _, packet := range packets {
		s.sent = append(s.sent, bytes.Clone(packet.Bytes))
	}
}

// echoServer answers each request with its payload.
type echoServer struct {
	*Endpoint
	socket       scriptedSocket
	replies      chan string
	isSuperseded bool
}

func (*echoServer) AnswerRequest(destination []byte, request *Message) []byte {
	return append(destination, request.Payload...)
}

func (s *echoServer) HandleReplies(replies []Message) {
	for _, reply := range replies {
		s.replies <- string(reply.Payload)
	}
}

func newEchoServer(config Config) *echoServer {
	server := &echoServer{replies: make(chan string, 4*maxTestBatchSize)}
	config.GetBoot = func() (uint64, bool) { return 7, server.isSuperseded }
	if config.Socket != nil {
		server.Endpoint = NewEndpoint(config)
		go server.Serve(server)
		return server
	}
	config.Socket = &server.socket
	server.Endpoint = NewEndpoint(config)
	server.Serve(server)
	return server
}

// maxTestBatchSize exceeds the packets of two system calls.
const maxTestBatchSize = 70

func (s *echoServer) takePackets() (packets [][]byte) {
	packets, s.socket.sent = s.socket.sent, nil
	return packets
}

func (s *echoServer) receivePackets(packets ...[]byte) (answers [][]byte) {
	for _, packet := range packets {
		s.socket.handle([]Packet{{Address: testAddress, Bytes: packet}})
	}
	return s.takePackets()
}

// sendRequest sends payload to server 2.
func (s *echoServer) sendRequest(payload string) (isOpen bool) {
	batch := s.NewBatch()
	defer batch.Send()
	return batch.AddRequest(2, []byte(payload))
}

func (s *echoServer) probePeer(peer *echoServer) {
	s.RecordAddress(peer.config.ID, testAddress)
	s.receivePackets(peer.receivePackets(s.takePackets()...)...)
}

// loadKeys returns a keyring with one key for each digit.
func loadKeys(t testing.TB, digits ...string) *auth.Keyring {
	path, contents := filepath.Join(t.TempDir(), "key"), ""
	for _, digit := range digits {
		contents += strings.Repeat(digit, 64) + "\n"
	}
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	keys, err := auth.LoadKeyring(path)
	require.NoError(t, err)
	return keys
}

func TestDatagramGoldenBytes(t *testing.T) {
	server := newEchoServer(Config{Keys: loadKeys(t, "1"), Cluster: 3, ID: 2})
	request, err := hex.DecodeString(goldenRequest)
	require.NoError(t, err)
	answers := server.receivePackets(request)
	require.Len(t, answers, 1)
	plaintext, isAuthentic := server.config.Keys.OpenDatagram(nil, answers[0])
	require.True(t, isAuthentic)
	require.Equal(t, "0101"+"0300000000000000"+"0100000000000000"+"0200000000000000"+"0700000000000000"+"0900000000000000"+"6869", hex.EncodeToString(plaintext))
}

const goldenRequest = "fdaf0e834f19d2656b423e67f75957bc55cbcae79abbe3c6b41ff31d60f007ba5f920e14f03c59c25ee0" +
	"3088f81b8b09b8e48b57064b0ab5296cfcab1122095dc42da24ab5d49f04e3a01bcdc9a1a80938dcbee6"

func TestOnlyTheAddressedServerWithTheKeyAnswers(t *testing.T) {
	keys := loadKeys(t, "1")
	poller, peer := newEchoServer(Config{Keys: keys, Cluster: 1, ID: 1}), newEchoServer(Config{Keys: keys, Cluster: 1, ID: 2})
	poller.probePeer(peer)
	require.True(t, poller.sendRequest("confidential"))
	request := poller.takePackets()[0]
	require.NotContains(t, string(request), "confidential")
	for name, config := range map[string]Config{
		"another key": {Keys: loadKeys(t, "2"), Cluster: 1, ID: 2}, "no key": {Cluster: 1, ID: 2},
		"another cluster": {Keys: keys, Cluster: 2, ID: 2}, "another server": {Keys: keys, Cluster: 1, ID: 3},
	} {
		require.Empty(t, newEchoServer(config).receivePackets(request), name)
	}
	for index := range request {
		damaged := bytes.Clone(request)
		damaged[index] ^= 1
		require.Empty(t, peer.receivePackets(damaged, request[:index]))
	}
	require.Len(t, newEchoServer(Config{Keys: loadKeys(t, "2", "1"), Cluster: 1, ID: 2}).receivePackets(request), 1, "during a key rotation")
	require.Len(t, peer.receivePackets(request), 1)
	peer.isSuperseded = true
	require.Empty(t, peer.receivePackets(request))
}

func TestReplyCountsOnlyInTheProcessThatRecentlySentItsRequest(t *testing.T) {
	poller, peer := newEchoServer(Config{ID: 1}), newEchoServer(Config{ID: 2})
	poller.probePeer(peer)
	poller.sendRequest("first")
	reply := peer.receivePackets(poller.takePackets()...)[0]
	poller.receivePackets(reply)
	require.Equal(t, "first", <-poller.replies)

	restored := newEchoServer(Config{ID: 1})
	restored.probePeer(peer)
	restored.sendRequest("first")
	restored.receivePackets(reply)
	require.Empty(t, restored.replies)

	for range recentRequestCount {
		poller.requestIDs.addID()
	}
	poller.receivePackets(reply)
	require.Empty(t, poller.replies)
}

func TestPathIsOpenOnlyWhileThePeerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poller, peer := newEchoServer(Config{ID: 1}), newEchoServer(Config{ID: 2})
		require.False(t, poller.sendRequest("unknown peer"))
		poller.RecordAddress(2, testAddress)
		poller.RecordAddress(2, testAddress)
		require.False(t, poller.sendRequest("unanswered probe"))
		require.Len(t, poller.takePackets(), 1)

		time.Sleep(probeInterval)
		poller.probePeer(peer)
		time.Sleep(time.Hour)
		require.True(t, poller.sendRequest("lost"))
		require.True(t, poller.sendRequest("lost"))
		time.Sleep(silenceTimeout)
		require.False(t, poller.sendRequest("unresponsive"))

		poller.receivePackets(peer.receivePackets(poller.takePackets()[2])...)
		require.True(t, poller.sendRequest("answering again"))
		poller.RecordAddress(2, netip.MustParseAddrPort("127.0.0.1:2"))
		require.False(t, poller.sendRequest("new address"))
	})
}

func startOnUDP(t testing.TB, id clustermap.ServerID, ip net.IP) (_ *echoServer, port uint16) {
	socket, err := ListenUDP(&net.TCPAddr{IP: ip})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return newEchoServer(Config{Socket: socket, Keys: loadKeys(t, "1"), ID: id}), socket.(*udpSocket).LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

func startPairOnUDP(t testing.TB, ip net.IP) (poller *echoServer) {
	poller, _ = startOnUDP(t, 1, ip)
	_, port := startOnUDP(t, 2, ip)
	poller.RecordAddress(2, netip.AddrPortFrom(testAddress.Addr(), port))
	require.Eventually(t, func() bool { return poller.sendRequest("first") }, 10*time.Second, time.Millisecond)
	require.Equal(t, "first", <-poller.replies)
	return poller
}

func TestLargeBatchCrossesUDP(t *testing.T) {
	for _, ip := range []net.IP{net.IPv4(127, 0, 0, 1), net.IPv4zero} {
		poller, payload := startPairOnUDP(t, ip), strings.Repeat("x", MaxPayloadSize)
		batch := poller.NewBatch()
		// The kernel refuses port 0, which must not affect the rest of the batch.
		batch.addRequest(3, netip.AddrPortFrom(testAddress.Addr(), 0), nil)
		for range maxTestBatchSize {
			require.True(t, batch.AddRequest(2, []byte(payload)))
		}
		batch.Send()
		for range maxTestBatchSize {
			require.Equal(t, payload, <-poller.replies)
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	poller := startPairOnUDP(b, net.IPv4(127, 0, 0, 1))
	b.ReportAllocs()
	for b.Loop() {
		poller.sendRequest("x")
		<-poller.replies
	}
}
