package transport

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// memoryConn reads from a fixed input and records its output.
type memoryConn struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *memoryConn) Read(destination []byte) (int, error) { return c.input.Read(destination) }
func (c *memoryConn) Write(source []byte) (int, error)     { return c.output.Write(source) }
func (c *memoryConn) Close() error                         { return nil }
func (c *memoryConn) SetReadDeadline(time.Time) error      { return nil }
func (c *memoryConn) SetWriteDeadline(time.Time) error     { return nil }

func TestFrameGoldenBytes(t *testing.T) {
	stream := new(memoryConn)
	sender := newConnection(stream, stream)
	header := frameHeader{methodID: 2, timeout: 1500 * time.Millisecond, target: 0x0102030405060708, cluster: 0x1112131415161718}
	require.NoError(t, sender.writeFrame(header, "hi", Body{Parts: [][]byte{{0xaa}, {0xbb}}}))
	expected := "b5020002" + "dc050000" + "0807060504030201" + "03000000" + "02000000" + "1817161514131211" + "9a6b43fb" + "626869" + "aabb"
	require.Equal(t, expected, hex.EncodeToString(stream.output.Bytes()))

	stream.output.Reset()
	require.NoError(t, sender.writeFrame(frameHeader{methodID: 2, callID: 7, startTimeout: time.Second}, "hi", Body{}))
	expected = "b5030002" + "00000000" + "0000000000000000" + "03000000" + "00000000" + "0000000000000000" + "a6b4a42b" + "07000000" + "e8030000" + "626869"
	require.Equal(t, expected, hex.EncodeToString(stream.output.Bytes()))
	require.Equal(t, "b5030300"+strings.Repeat("00", 28)+"f625b294"+"07000000"+"00000000", hex.EncodeToString(encodeCancelFrame(7)))
}

func TestEveryFlippedBitOfHeaderOrMessageIsDetected(t *testing.T) {
	checkFlippedBits(t, 0)
	checkFlippedBits(t, 1)
}

func checkFlippedBits(t *testing.T, callID uint32) {
	sent := new(memoryConn)
	sender := newConnection(sent, sent)
	require.NoError(t, sender.writeFrame(frameHeader{methodID: 54, target: 7, callID: callID}, map[string]bool{"Journal": false}, Body{}))
	readFrame := func(frame []byte) error {
		stream := &memoryConn{input: bytes.NewReader(frame)}
		receiver := newConnection(stream, stream)
		header, err := receiver.readHeader()
		if err != nil || header.messageSize > int64(len(frame)) {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		message, err := receiver.readMessage(header)
		message.Release()
		return err
	}
	require.NoError(t, readFrame(sent.output.Bytes()))
	for bitIndex := range 8 * sent.output.Len() {
		frame := slices.Clone(sent.output.Bytes())
		frame[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.Error(t, readFrame(frame), "bit %d", bitIndex)
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(frameHeader{kind: kindError, methodID: 9, timeout: maxTimeout, target: 1, messageSize: 2, bodySize: 3}.appendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded [headerSize]byte
		copy(encoded[:], input)
		if header, err := parseHeader(&encoded); err == nil && encoded[1] == wireVersion {
			require.Equal(t, encoded[:], header.appendTo(nil))
		}
	})
}

// FuzzServeCalls checks that any input from an anonymous caller yields complete reply frames, and no
// response of a method that needs credentials.
func FuzzServeCalls(f *testing.F) {
	f.Add(slices.Concat(encodeRequest(readMethod.ID, 0), encodeRequest(echoMethod.ID, 1), []byte{1}))
	f.Add(slices.Concat(encodeRequest(getChallengeMethod.ID, 0), encodeRequest(proveKeyMethod.ID, 0), encodeRequest(nodeMethod.ID, 0)))
	f.Add(slices.Concat(encodeRequest(presentTokenMethod.ID, 0), encodeRequest(openStreamMethod.ID, 0)))
	multiplexedRequests := new(memoryConn)
	for index, methodID := range []uint8{readMethod.ID, nodeMethod.ID, probeMethod.ID, proveKeyMethod.ID} {
		header := frameHeader{methodID: methodID, callID: uint32(index + 1)}
		require.NoError(f, new(newConnection(multiplexedRequests, multiplexedRequests)).writeFrame(header, nil, Body{}))
		multiplexedRequests.output.Write(encodeCancelFrame(header.callID))
	}
	f.Add(multiplexedRequests.output.Bytes())
	server := newEchoServer(ServerConfig{Security: Security{Keys: createKeyring(f)}})
	f.Fuzz(func(t *testing.T, input []byte) {
		stream := &memoryConn{input: bytes.NewReader(input)}
		accepted := &serverConnection{connection: newConnection(stream, stream), server: server}
		require.True(t, server.connections.addConnection(accepted))
		defer server.connections.removeConnection(accepted)
		require.Error(t, accepted.serveCalls())
		for output := stream.output.Bytes(); len(output) > 0; {
			header, err := parseHeader((*[headerSize]byte)(output))
			require.NoError(t, err)
			if output[1] == extendedVersion {
				require.NoError(t, header.parseExtension(output[headerSize:]))
			}
			if header.kind != kindError {
				require.Contains(t, []uint8{probeMethod.ID, readMethod.ID, presentTokenMethod.ID, getChallengeMethod.ID}, header.methodID)
			}
			output = output[int64(header.getSize())+header.messageSize+header.bodySize:]
		}
	})
}
