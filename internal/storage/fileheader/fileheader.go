// Package fileheader encodes the self-describing header that starts every stored file.
package fileheader

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// A header is: magic (8 bytes), version (4), length of the fields (4), the fields as CBOR, and the
// CRC-32C of all that precedes it. Integers are big-endian.
const (
	versionOffset = 8
	lengthOffset  = 12
	fieldsOffset  = 16

	maxFieldsSize = 16 << 20
)

// ErrUnsupportedVersion reports an intact header of another format version. Such a file is not
// corrupt, and must not be repaired or overwritten.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// fieldsDecoder accepts all that Encode writes: any number of elements that fits, and strings of any bytes.
var fieldsDecoder = func() cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: maxFieldsSize, MaxMapPairs: maxFieldsSize, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

// Format names one file format.
type Format struct {
	// Magic has exactly 8 bytes.
	Magic   string
	Version uint32
	// RestrictedVersion, if nonzero, has the same layout. It is for the fields that an earlier release must not ignore.
	RestrictedVersion uint32
}

// restrictable is implemented by fields that may need Format.RestrictedVersion.
type restrictable interface{ IsRestricted() bool }

// Encode returns the header that holds fields.
func (f Format) Encode(fields any) ([]byte, error) {
	encoded, err := cbor.Marshal(fields)
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxFieldsSize {
		return nil, fmt.Errorf("%s header has %d bytes, limit is %d", f.Magic, len(encoded), maxFieldsSize)
	}
	version := f.Version
	if candidate, found := fields.(restrictable); found && candidate.IsRestricted() {
		version = f.RestrictedVersion
	}
	header := binary.BigEndian.AppendUint32([]byte(f.Magic), version)
	header = binary.BigEndian.AppendUint32(header, uint32(len(encoded)))
	header = append(header, encoded...)
	return binary.BigEndian.AppendUint32(header, checksum.Compute(header)), nil
}

// Decode reads the header at the start of file into fields and returns its size. A damaged or
// truncated header is errcode.Corrupt. With nil fields, it verifies only the checksum and the version.
func (f Format) Decode(file io.ReaderAt, fields any) (size int64, err error) {
	prefix, err := f.readPrefix(file, fieldsOffset)
	if err != nil {
		return 0, err
	}
	fieldsSize := binary.BigEndian.Uint32(prefix[lengthOffset:])
	if magic := string(prefix[:versionOffset]); magic != f.Magic || fieldsSize > maxFieldsSize {
		return 0, errcode.Corrupt.Errorf("%s header has magic %q and length %d", f.Magic, magic, fieldsSize)
	}
	checksumOffset := fieldsOffset + int(fieldsSize)
	header, err := f.readPrefix(file, checksumOffset+checksum.Size)
	if err != nil {
		return 0, err
	}
	if checksum.Compute(header[:checksumOffset]) != binary.BigEndian.Uint32(header[checksumOffset:]) {
		return 0, errcode.Corrupt.Errorf("%s header fails its checksum", f.Magic)
	}
	if version := binary.BigEndian.Uint32(header[versionOffset:]); version != f.Version && version != cmp.Or(f.RestrictedVersion, f.Version) {
		return 0, fmt.Errorf("%w: %s file has version %d, expected %d", ErrUnsupportedVersion, f.Magic, version, f.Version)
	}
	if fields == nil {
		return int64(len(header)), nil
	}
	if err := fieldsDecoder.Unmarshal(header[fieldsOffset:checksumOffset], fields); err != nil {
		return 0, errcode.Corrupt.Errorf("%s header has invalid fields: %v", f.Magic, err)
	}
	return int64(len(header)), nil
}

func (f Format) readPrefix(file io.ReaderAt, size int) ([]byte, error) {
	prefix := make([]byte, size)
	count, err := file.ReadAt(prefix, 0)
	switch {
	case count == size:
		return prefix, nil
	case errors.Is(err, io.EOF):
		return nil, errcode.Corrupt.Errorf("%s header is truncated at %d of %d bytes", f.Magic, count, size)
	}
	return nil, err
}
