package needlelog

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// FileSuffix ends the name of every log.
	FileSuffix = ".log"
	// maxSaltSearchSize covers two frames of any size. It bounds the start with a log whose name has no salt hash.
	maxSaltSearchSize = 2 * (maxFrameHeaderSize + needle.MaxContentSize)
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

// recoverSalt returns the salt of the first frame, or else of a later one that matches the hash in path.
// Only that hash tells a later frame from an imitation in the content of a photo.
func (l *Log) recoverSalt(reader io.ReaderAt, path string) (recovered salt, found bool, err error) {
	volume := binary.BigEndian.AppendUint32(nil, uint32(l.identity.Volume))
	for offset := int64(firstFrameOffset); err == nil && offset+framePrefixSize < maxSaltSearchSize; offset -= framePrefixSize {
		frame, isValid, readErr := l.readFrameHeader(reader, offset)
		if isValid && (offset == firstFrameOffset || strings.HasSuffix(filepath.Base(path), frame.salt.formatSuffix())) {
			return frame.salt, true, nil
		}
		if err = readErr; err == nil {
			// Each record starts with the volume ID.
			offset, err = findBytes(reader, volume, offset+framePrefixSize+1, maxSaltSearchSize)
		}
	}
	return salt{}, false, err
}
