// Package needle defines the record of one photo. Logs, shards and read replies all carry the same
// record, so a server can send it from its file unchanged.
package needle

import (
	"encoding/binary"
	"mime"
	"strings"
	"unicode"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// A record is: photo ID, content size (4 bytes), content type length (1 byte), content type,
// CRC-32C of the preceding fields, content. Integers are big-endian.
const (
	contentSizeOffset = photoid.BinarySize
	typeLengthOffset  = contentSizeOffset + 4
	contentTypeOffset = typeLengthOffset + 1

	// MaxContentTypeLength is the length limit of a content type in bytes.
	MaxContentTypeLength = 255
	// MaxHeaderSize is the size of a header with the longest content type.
	MaxHeaderSize = contentTypeOffset + MaxContentTypeLength + checksum.Size
	// MaxContentSize is the upper bound of the configurable photo size limit.
	MaxContentSize = 256 << 20
)

// ValidateContentType returns errcode.InvalidArgument unless contentType fits a record and can be sent
// unchanged as a Content-Type header.
func ValidateContentType(contentType string) error {
	if len(contentType) > MaxContentTypeLength {
		return errcode.InvalidArgument.Errorf("content type has %d bytes, limit is %d", len(contentType), MaxContentTypeLength)
	}
	mediaType, _, err := mime.ParseMediaType(contentType)
	if err != nil || !strings.Contains(mediaType, "/") || strings.ContainsFunc(contentType, unicode.IsControl) {
		return errcode.InvalidArgument.Errorf("content type %q is not a media type such as image/jpeg", contentType)
	}
	return nil
}

// Header describes the content that follows it in a record.
type Header struct {
	ID          photoid.ID
	ContentSize uint32
	// ContentType has at most MaxContentTypeLength bytes.
	ContentType string
}

// Size returns the length of the encoded header.
func (h Header) Size() int { return contentTypeOffset + len(h.ContentType) + checksum.Size }

// RecordSize returns the length of the header and its content.
func (h Header) RecordSize() int { return h.Size() + int(h.ContentSize) }

// Append appends the encoded header to destination.
func (h Header) Append(destination []byte) []byte {
	start := len(destination)
	destination = h.ID.Append(destination)
	destination = binary.BigEndian.AppendUint32(destination, h.ContentSize)
	destination = append(destination, byte(len(h.ContentType)))
	destination = append(destination, h.ContentType...)
	return binary.BigEndian.AppendUint32(destination, checksum.Compute(destination[start:]))
}

// ParseHeader decodes the header at the start of record. Its errors are errcode.Corrupt.
func ParseHeader(record []byte) (Header, error) {
	if len(record) < contentTypeOffset || len(record) < contentTypeOffset+int(record[typeLengthOffset])+checksum.Size {
		return Header{}, errcode.Corrupt.Errorf("needle header is truncated at %d bytes", len(record))
	}
	checksumOffset := contentTypeOffset + int(record[typeLengthOffset])
	if checksum.Compute(record[:checksumOffset]) != binary.BigEndian.Uint32(record[checksumOffset:]) {
		return Header{}, errcode.Corrupt.Errorf("needle header fails its checksum")
	}
	header := Header{
		ContentSize: binary.BigEndian.Uint32(record[contentSizeOffset:]),
		ContentType: string(record[contentTypeOffset:checksumOffset]),
	}
	if err := header.ID.UnmarshalBinary(record[:photoid.BinarySize]); err != nil {
		return Header{}, errcode.Corrupt.Errorf("needle header: %v", err)
	}
	return header, nil
}

// VerifyHeader checks that record starts with the header of photo id. Its errors are errcode.Corrupt.
func VerifyHeader(id photoid.ID, record []byte) (Header, error) {
	header, err := ParseHeader(record)
	if err == nil && header.ID != id {
		return Header{}, errcode.Corrupt.Errorf("record holds needle %s, expected %s", header.ID.Redacted(), id.Redacted())
	}
	return header, err
}

// Verify checks that record is exactly the photo id, and returns its header and its content, which
// aliases record. Its errors are errcode.Corrupt.
func Verify(id photoid.ID, record []byte) (Header, []byte, error) {
	header, err := VerifyHeader(id, record)
	switch {
	case err != nil:
		return Header{}, nil, err
	case header.RecordSize() != len(record):
		return Header{}, nil, errcode.Corrupt.Errorf("needle %s has %d bytes, expected %d", id.Redacted(), len(record), header.RecordSize())
	}
	content := record[header.Size():]
	if checksum.Compute(content) != id.Checksum {
		return Header{}, nil, errcode.Corrupt.Errorf("content of needle %s fails its checksum", id.Redacted())
	}
	return header, content, nil
}
