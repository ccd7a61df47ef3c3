package needlelog

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// FileSuffix ends the name of every log.
	FileSuffix   = ".log"
	maxFrameSize = maxFrameHeaderSize + needle.MaxContentSize
	// maxSaltSearchSize covers two frames of any size. It bounds the start with a log whose name has no salt hash.
	maxSaltSearchSize = 2 * maxFrameSize
)

// Template describes a log that has no file yet.
type Template struct{ header logHeader }

// NewTemplate draws a random salt.
func NewTemplate(identity Identity) Template {
	header := logHeader{Identity: identity}
	_, _ = rand.Read(header.Salt[:]) // crypto/rand.Read never returns an error.
	return Template{header}
}

// GetFileName returns a unique name, which lets Open recognize the salt without the start of the file.
func (t Template) GetFileName() string {
	return t.header.Volume.String() + t.header.Salt.formatSuffix()
}

// Create durably creates the empty log, replacing any file at path.
func (t Template) Create(fs vfs.FS, path string) (*Log, error) {
	return createWithHeader(fs, path, t.header)
}

// formatSuffix uses a hash, because a path can reach a client in an error message.
func (s salt) formatSuffix() string {
	hash := sha256.Sum256(s[:])
	return fmt.Sprintf("-%x%s", hash[:saltSize], FileSuffix)
}

// AddSaltHash returns path with the hash of the salt of l, which an earlier release did not put into its names.
func (l *Log) AddSaltHash(path string) string {
	if suffix := l.salt.formatSuffix(); !strings.HasSuffix(path, suffix) {
		return strings.TrimSuffix(path, FileSuffix) + suffix
	}
	return path
}

// recoverSalt returns the salt of the first frame, or else that of a later frame which cannot be an imitation in the
// content of a photo. Either it matches the hash in path, or its frames span more than maxFrameSize with no other among them.
func (l *Log) recoverSalt(reader io.ReaderAt, path string) (recovered salt, found bool, err error) {
	var first frameHeader
	hasSingleSalt := true
	err = l.searchFrameHeaders(reader, func(frame frameHeader) (isDone bool) {
		first = cmp.Or(first, frame)
		hasSingleSalt = hasSingleSalt && frame.salt == first.salt
		found = frame.offset == firstFrameOffset || strings.HasSuffix(path, frame.salt.formatSuffix()) ||
			hasSingleSalt && frame.offset-first.offset > maxFrameSize
		recovered = frame.salt
		return found
	})
	return recovered, found, err
}

// searchFrameHeaders calls visit for each valid frame header before maxSaltSearchSize, whatever its salt. It reads each byte once.
func (l *Log) searchFrameHeaders(reader io.ReaderAt, visit func(frameHeader) (isDone bool)) error {
	// Each record starts with the volume ID.
	volume := binary.BigEndian.AppendUint32(nil, uint32(l.identity.Volume))
	window := buffer.Get(searchWindowSize)
	defer window.Release()
	const stride = searchWindowSize - maxFrameHeaderSize
	for offset := int64(firstFrameOffset); offset < maxSaltSearchSize; offset += stride {
		count, err := reader.ReadAt(window.Bytes, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for index := 0; index+framePrefixSize < count; index++ {
			distance := bytes.Index(window.Bytes[index+framePrefixSize:count], volume)
			if index += distance; distance < 0 || index >= stride {
				break
			}
			if frame, isValid := parseFrameHeader(offset+int64(index), window.Bytes[index:count]); isValid && visit(frame) {
				return nil
			}
		}
		if count <= stride {
			break
		}
	}
	return nil
}
