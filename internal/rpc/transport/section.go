package transport

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxFileReadCount is the value of fileReadCount at which a server refuses to send sections to clients.
const maxFileReadCount = 512

// fileReadCount counts the reads of sections that are in a system call. On a saturated disk each blocks
// a thread of the process. Waiting for a socket is not counted, so slow clients cannot raise it.
var fileReadCount atomic.Int64

func newSectionError(section vfs.Section, cause error, isPartial bool) error {
	code := errcode.Unavailable
	if errors.Is(cause, io.EOF) || errors.Is(cause, syscall.EIO) {
		code = errcode.Corrupt
	}
	return &sendError{code.Errorf("read %d bytes at file offset %d: %v", section.Length, section.Offset, cause), isPartial}
}

func readFileAt(section vfs.Section, destination []byte, offset int64) error {
	fileReadCount.Add(1)
	defer fileReadCount.Add(-1)
	defer section.Throttle.RecordRead(time.Now())
	_, err := section.File.ReadAt(destination, offset)
	return err
}

// writeWithCopy sends the parts of encoder and then section, through a buffer of at most progressSize bytes.
func (c *connection) writeWithCopy(encoder *frameEncoder, section vfs.Section) error {
	scratch := buffer.Get(int(min(section.Length, progressSize)))
	defer scratch.Release()
	end := section.Offset + section.Length
	if section.Length > progressSize {
		// A short file must be detected before the header is sent.
		if err := readFileAt(section, scratch.Bytes[:1], end-1); err != nil {
			return newSectionError(section, err, false)
		}
	}
	for offset := section.Offset; offset < end; offset += progressSize {
		chunk := scratch.Bytes[:min(end-offset, progressSize)]
		if err := readFileAt(section, chunk, offset); err != nil {
			return newSectionError(section, err, offset > section.Offset)
		}
		encoder.parts = append(encoder.parts, chunk)
		if err := c.writeParts(encoder.parts); err != nil {
			return err
		}
		encoder.clearParts()
	}
	return nil
}
