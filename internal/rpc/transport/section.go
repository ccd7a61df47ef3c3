package transport

import (
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func newSectionError(section vfs.Section, cause error, isPartial bool) *sendError {
	code := errcode.Unavailable
	if errors.Is(cause, io.EOF) || errors.Is(cause, syscall.EIO) {
		code = errcode.Corrupt
	}
	return &sendError{code.Errorf("read %d bytes at file offset %d: %v", section.Length, section.Offset, cause), isPartial}
}

// LoadSection waits for the disk before the header is sent, so that the caller sees a slow disk as delay, and a
// refusal or an unreadable sector as an error.
func LoadSection(ctx context.Context, section vfs.Section) error {
	err := section.Load(ctx)
	if err != nil && ctx.Err() == nil && errcode.Classify(err) == errcode.Internal {
		return newSectionError(section, err, false).error
	}
	return err
}

// writeWithCopy sends the parts of encoder and then section, through a buffer of at most progressSize bytes.
func (c *connection) writeWithCopy(encoder *frameEncoder, section vfs.Section) error {
	scratch := buffer.Get(int(min(section.Length, progressSize)))
	defer scratch.Release()
	end := section.Offset + section.Length
	if section.Length > progressSize {
		// A short file must be detected before the header is sent.
		if _, err := section.File.ReadAt(scratch.Bytes[:1], end-1); err != nil {
			return newSectionError(section, err, false)
		}
	}
	for offset := section.Offset; offset < end; offset += progressSize {
		chunk := scratch.Bytes[:min(end-offset, progressSize)]
		if _, err := section.File.ReadAt(chunk, offset); err != nil {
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
