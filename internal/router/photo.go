package router

import (
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// Photo is a photo whose content has been verified against its ID.
type Photo struct {
	// Content belongs to the caller until Release.
	Content     []byte
	ContentType string

	header needle.Header
	record *buffer.Buffer
}

// verifyRecord takes ownership of record, and returns its photo if it matches the ID. It leaves any other record to the
// garbage collector, because a recovery may still be reading it.
func (o *readOperation) verifyRecord(record *buffer.Buffer) (_ *Photo, err error) {
	photo := &Photo{record: record}
	if o.isHeaderOnly {
		photo.header, err = needle.VerifyHeader(o.id, record.Bytes)
	} else {
		photo.header, photo.Content, err = needle.Verify(o.id, record.Bytes)
	}
	if err != nil {
		return nil, err
	}
	photo.ContentType = photo.header.ContentType
	return photo, nil
}

// Release makes the memory of Content available to later reads, and sets Content to nil. Calling it is
// optional: a photo that is never released is collected as garbage. It does nothing if p is nil.
func (p *Photo) Release() {
	if p == nil {
		return
	}
	p.record.Release()
	p.Content, p.record = nil, nil
}
