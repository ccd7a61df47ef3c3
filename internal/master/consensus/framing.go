package consensus

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// A frame is the size of the payload (4 bytes), its checksum (4) and the payload.
	frameSizeSize       = 4
	frameHeaderSize     = frameSizeSize + checksum.Size
	maxFramePayloadSize = 64 << 10
)

// checksummedStream passes on only bytes that have matched their checksum. Raft's own protocol has none.
type checksummedStream struct {
	net.Conn
	// unread is the rest of the last verified payload.
	unread []byte
	// readErr is permanent, because the stream is then not at the start of a frame.
	readErr error
}

func (s *checksummedStream) Write(source []byte) (count int, err error) {
	for payload := range slices.Chunk(source, maxFramePayloadSize) {
		frame := binary.BigEndian.AppendUint32(make([]byte, 0, frameHeaderSize+len(payload)), uint32(len(payload)))
		frame = binary.BigEndian.AppendUint32(frame, checksum.Compute(payload))
		if _, err := s.Conn.Write(append(frame, payload...)); err != nil {
			return count, err
		}
		count += len(payload)
	}
	return count, nil
}

func (s *checksummedStream) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 && s.readErr == nil {
		s.unread, s.readErr = s.readFrame()
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, s.readErr
}

func (s *checksummedStream) readFrame() ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(s.Conn, header[:]); err != nil {
		return nil, err
	}
	if size := binary.BigEndian.Uint32(header[:]); size > 0 && size <= maxFramePayloadSize {
		payload := make([]byte, size)
		if _, err := io.ReadFull(s.Conn, payload); err != nil {
			return nil, err
		}
		if checksum.Compute(payload) == binary.BigEndian.Uint32(header[frameSizeSize:]) {
			return payload, nil
		}
	}
	return nil, errors.Join(errcode.Corrupt.Errorf("Raft frame from %s fails its checksum", s.RemoteAddr()), s.Close())
}
