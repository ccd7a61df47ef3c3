package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
)

func TestDigestPollGoldenBytes(t *testing.T) {
	poll := DigestPoll{Sender: 8, SenderVersion: 9, BootID: 1, Sequence: 2, SendTime: 3, Volumes: []VolumeDigest{{4, 5}, {6, 7}}}
	payload := poll.AppendTo(nil)
	require.Equal(t, "0100000000000000"+"0200000000000000"+"0300000000000000"+"04000000"+"0500000000000000"+"06000000"+"0700000000000000", hex.EncodeToString(payload))
	var parsed DigestPoll
	require.True(t, parsed.ParseMessage(&datagram.Message{Sender: 8, SenderVersion: 9, Payload: payload}))
	require.Equal(t, poll, parsed)
	require.False(t, parsed.ParseMessage(&datagram.Message{Payload: payload[:len(payload)-1]}))
	require.False(t, parsed.ParseMessage(&datagram.Message{Payload: payload[:volumeDigestSize]}))
}

func TestLargestDigestPollFitsInADatagram(t *testing.T) {
	poll := DigestPoll{Volumes: make([]VolumeDigest, MaxDigestPollVolumeCount)}
	require.LessOrEqual(t, len(poll.AppendTo(nil)), datagram.MaxPayloadSize)
}
