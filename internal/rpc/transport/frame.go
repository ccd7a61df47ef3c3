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
	// A header of extendedVersion is followed by extensionSize more bytes.
	extendedVersion = 3
	extensionSize   = 8
	// acceptsExtensionFlag is in the timeout field of a reply. A node of commit f728bdf does not set it.
	acceptsExtensionFlag = time.Millisecond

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
	// kindCancel has only a call ID. From a caller it ends the call, and from a server that shuts down it refuses it.
	kindCancel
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
	// checksum is the result of computeChecksum.
	checksum uint32

	// The fields of the extension are sent unless both are zero. callID is nonzero in a multiplexed call.
	callID uint32
	// startTimeout is the time after which the server may drop a request that still waits in a queue.
	startTimeout time.Duration
}

func (h frameHeader) getSize() int {
	if h.callID == 0 && h.startTimeout == 0 {
		return headerSize
	}
	return headerSize + extensionSize
}

func appendTimeout(destination []byte, timeout time.Duration) []byte {
	return binary.LittleEndian.AppendUint32(destination, uint32((min(timeout, maxTimeout)+time.Millisecond-1)/time.Millisecond))
}

func parseTimeout(encoded []byte) time.Duration {
	return time.Duration(binary.LittleEndian.Uint32(encoded)) * time.Millisecond
}

func (h frameHeader) appendTo(destination []byte) []byte {
	version, isExtended := byte(wireVersion), h.getSize() > headerSize
	if isExtended {
		version = extendedVersion
	}
	destination = appendTimeout(append(destination, frameMarker, version, byte(h.kind), h.methodID), h.timeout)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(h.target)|h.bootVersion)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(h.messageSize))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(h.bodySize))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(h.cluster))
	if destination = binary.LittleEndian.AppendUint32(destination, h.checksum); isExtended {
		destination = appendTimeout(binary.LittleEndian.AppendUint32(destination, h.callID), h.startTimeout)
	}
	return destination
}

// computeChecksum covers the other fields and message, so that no flipped bit changes an order or a report.
// scratch must have room for a header.
func (h frameHeader) computeChecksum(scratch, message []byte) uint32 {
	encoded := h.appendTo(scratch[:0])
	return checksum.Update(checksum.Update(checksum.Compute(encoded[:headerSize-checksum.Size]), encoded[headerSize:]), message)
}

func encodeCancelFrame(callID uint32) []byte {
	header, encoded := frameHeader{kind: kindCancel, callID: callID}, make([]byte, 0, headerSize+extensionSize)
	header.checksum = header.computeChecksum(encoded, nil)
	return header.appendTo(encoded)
}

// parseExtension fails for an extension that appendTo would not write, because the checksum would not cover it.
func (h *frameHeader) parseExtension(encoded []byte) error {
	if h.callID, h.startTimeout = binary.LittleEndian.Uint32(encoded), parseTimeout(encoded[4:]); h.getSize() == headerSize {
		return fmt.Errorf("the extension of header %+v is empty", *h)
	}
	return nil
}

// parseHeader leaves the extension to parseExtension.
func parseHeader(encoded *[headerSize]byte) (frameHeader, error) {
	if encoded[0] != frameMarker || encoded[1] != wireVersion && encoded[1] != extendedVersion || frameKind(encoded[2]) > kindCancel {
		return frameHeader{}, fmt.Errorf("frame prefix %x is not bellstore wire version %d or %d", encoded[:3], wireVersion, extendedVersion)
	}
	header := frameHeader{
		kind:        frameKind(encoded[2]),
		methodID:    encoded[3],
		timeout:     parseTimeout(encoded[4:]),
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
	var placeholder [headerSize + extensionSize]byte
	e.prefix.Write(placeholder[:header.getSize()])
	if err := encodeMessage(message, &e.prefix); err != nil {
		return errcode.Internal.Errorf("encode %T: %v", message, err)
	}
	header.messageSize = int64(e.prefix.Len() - header.getSize())
	header.bodySize = sumLengths(body.Parts) + body.Section.Length
	if max(header.messageSize, header.bodySize) > maxPayloadSize {
		return errcode.TooLarge.Errorf("a message of %d bytes with a body of %d bytes exceeds the frame limit", header.messageSize, header.bodySize)
	}
	header.checksum = header.computeChecksum(e.prefix.Bytes(), e.prefix.Bytes()[header.getSize():])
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
