package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/vfs"
)

func TestSendfileCompletesAPartlySentCopy(t *testing.T) {
	const frameCount, sectionLength = 8, 256 << 10
	dialed, accepted := connectSockets(t)
	require.NoError(t, dialed.SetWriteBuffer(sectionLength/4))
	sender, receiver := newConnection(dialed, dialed), newConnection(accepted, accepted)
	contents := generateBytes(sectionLength + frameCount)
	file := createFile(t, contents)
	var group errgroup.Group
	group.Go(func() (err error) {
		defer sender.abort()
		for offset := int64(0); offset < frameCount && err == nil; offset++ {
			err = sender.writeFrame(frameHeader{}, nil, Body{Section: vfs.Section{File: file, Offset: offset, Length: sectionLength}})
		}
		return err
	})
	for offset := range frameCount {
		header, err := receiver.readHeader()
		require.NoError(t, err)
		payload, err := receiver.readBuffer(header.messageSize + header.bodySize)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[offset:][:sectionLength], payload.Bytes[header.messageSize:]), "frame %d", offset)
	}
	require.NoError(t, group.Wait())
}
