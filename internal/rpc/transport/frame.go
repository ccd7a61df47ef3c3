package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// frameMarker starts every frame. No HTTP request and no TLS record starts with it.
	frameMarker = 0xB5
	wireVersion = 2
	headerSize  = 36

	maxTimeout = math.MaxUint32 * time.Millisecond
	// maxPayloadSize bounds the message and the body of every frame.
	maxPayloadSize = 1 << 30
	// maxClientMessageSize bounds the request message of a method below the admin scope.
	maxClientMessageSize = 16 << 10
	maxPooledEncoderSize = 64 << 10
)

type frameKind uint8

const (
	kindRequest frameKind = iota
	kindResponse
	kindError
)

// frameHeader precedes a message and a raw body. See docs/formats/wire.md.
type frameHeader struct {
	kind     frameKind
	methodID uint8
	// timeout is zero if the caller has no deadline.
	timeout time.Duration
	// target is in a request and bootVersion in a reply, at the same offset.
	target      clustermap.ServerID
	bootVersion uint64
	messageSize int64
	bodySize    int64
	// cluster is that of the sender, or zero if it has none.
	cluster clustermap.ClusterID
	// checksum is the result of computeChecksum. It is the last field on the wire.
	checksum uint32
}

func (h frameHeader) appendTo(destination []byte) []byte {
	milliseconds := (min(h.timeout, maxTimeout) + time.Millisecond - 1) / time.Millisecond
	destination = append(destination, frameMarker, wireVersion, byte(h.kind), h.methodID)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(milliseconds))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(h.target)|h.bootVersion)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(h.messageSize))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(h.bodySize))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(h.cluster))
	return binary.LittleEndian.AppendUint32(destination, h.checksum)
}

// computeChecksum covers the other fields and message, so that no flipped bit changes an order or a report.
// scratch must have room for a header.
func (h frameHeader) computeChecksum(scratch, message []byte) uint32 {
	return checksum.Update(checksum.Compute(h.appendTo(scratch[:0])[:headerSize-checksum.Size]), message)
}

func parseHeader(encoded *[headerSize]byte) (frameHeader, error) {
	if encoded[0] != frameMarker || encoded[1] != wireVersion || frameKind(encoded[2]) > kindError {
		return frameHeader{}, fmt.Errorf("frame prefix %x is not bellstore wire version %d", encoded[:3], wireVersion)
	}
	header := frameHeader{
		kind:        frameKind(encoded[2]),
		methodID:    encoded[3],
		timeout:     time.Duration(binary.LittleEndian.Uint32(encoded[4:])) * time.Millisecond,
		messageSize: int64(binary.LittleEndian.Uint32(encoded[16:])),
		bodySize:    int64(binary.LittleEndian.Uint32(encoded[20:])),
		cluster:     clustermap.ClusterID(binary.LittleEndian.Uint64(encoded[24:])),
		checksum:    binary.LittleEndian.Uint32(encoded[headerSize-checksum.Size:]),
	}
	if field := binary.LittleEndian.Uint64(encoded[8:]); header.kind == kindRequest {
		header.target = clustermap.ServerID(field)
	} else {
		header.bootVersion = field
	}
	return header, nil
}

// frameEncoder is the pooled scratch space of one outgoing frame, so an idle connection holds none.
type frameEncoder struct {
	prefix bytes.Buffer
	parts  [][]byte
}

var encoderPool = sync.Pool{New: func() any { return new(frameEncoder) }}

// encodeFrame sets e.parts to all bytes of a frame that precede body.Section.
func (e *frameEncoder) encodeFrame(header frameHeader, message any, body Body) error {
	var placeholder [headerSize]byte
	e.prefix.Write(placeholder[:])
	if err := encodeMessage(message, &e.prefix); err != nil {
		return errcode.Internal.Errorf("encode %T: %v", message, err)
	}
	header.messageSize = int64(e.prefix.Len() - headerSize)
	header.bodySize = sumLengths(body.Parts) + body.Section.Length
	if max(header.messageSize, header.bodySize) > maxPayloadSize {
		return errcode.TooLarge.Errorf("a message of %d bytes with a body of %d bytes exceeds the frame limit", header.messageSize, header.bodySize)
	}
	header.checksum = header.computeChecksum(e.prefix.Bytes(), e.prefix.Bytes()[headerSize:])
	header.appendTo(e.prefix.Bytes()[:0])
	e.parts = append(append(e.parts, e.prefix.Bytes()), body.Parts...)
	return nil
}

func (e *frameEncoder) clearParts() {
	clear(e.parts)
	e.parts = e.parts[:0]
}

func (e *frameEncoder) release() {
	if e.prefix.Cap() <= maxPooledEncoderSize {
		e.prefix.Reset()
		e.clearParts()
		encoderPool.Put(e)
	}
}

func sumLengths(parts [][]byte) (total int64) {
	for _, part := range parts {
		total += int64(len(part))
	}
	return total
}
