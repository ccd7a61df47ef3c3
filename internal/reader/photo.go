package reader

import (
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/needle"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// Photo is a photo whose content has been verified against its ID.
type Photo struct {
	// Content belongs to the caller until Release.
	Content     []byte
	ContentType string

	record *buffer.Buffer
}

// verifyRecord takes ownership of record, and returns its photo if it matches id.
func verifyRecord(id photoid.ID, record *buffer.Buffer) (*Photo, error) {
	header, content, err := needle.Verify(id, record.Bytes)
	if err != nil {
		record.Release()
		return nil, err
	}
	return &Photo{Content: content, ContentType: header.ContentType, record: record}, nil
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
