package peersource

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// The reader of one data shard has this much in flight, or one larger needle. Ten of them fill 300 MB/s at 60 ms.
	maxReadAheadBytes, maxReadAheadCount = 2 << 20, 16

	overloadRetryWindow, overloadRetryInterval = 20 * time.Second, 250 * time.Millisecond
	// maxReadAttemptCount is the number of failures, each followed by a successful sync of the volume, that make a needle unreadable.
	maxReadAttemptCount = 2
	// maxOmittedCount separates single damaged needles from a failing source, which ends the job.
	maxOmittedCount = 64
)

// fetch is the read of one needle. Its other fields are set before done is closed.
type fetch struct {
	volumesource.Needle
	done   chan struct{}
	header []byte
	photo  *router.Photo
	err    error
}

type reader struct {
	volume    *sourceVolume
	unstarted []volumesource.Needle
	// fetches starts with the needle of the last ReadRange. Their records total fetchBytes.
	fetches    []*fetch
	fetchBytes int64
}

func (v *sourceVolume) NewReader(needles []volumesource.Needle) volumesource.Reader {
	return &reader{volume: v, unstarted: needles}
}

func (r *reader) ReadRange(ctx context.Context, id photoid.ID, offset int, destination []byte) error {
	for r.startFetches(); len(r.fetches) > 0 && r.fetches[0].ID != id; r.startFetches() {
		previous := r.fetches[0]
		if wait.IsClosed(previous.done) {
			previous.photo.Release()
		}
		r.fetches[0], r.fetches, r.fetchBytes = nil, r.fetches[1:], r.fetchBytes-int64(previous.RecordSize)
	}
	if len(r.fetches) == 0 {
		return errcode.Internal.Errorf("needle %s is not among the remaining ones of the reader", id.Redacted())
	}
	current := r.fetches[0]
	select {
	case <-current.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if current.err != nil {
		return current.err
	}
	if size := len(current.header) + len(current.photo.Content); offset+len(destination) > size {
		return errcode.Corrupt.Errorf("needle %s has %d bytes at the peer site, expected %d", id.Redacted(), size, current.RecordSize)
	}
	headerLength := copy(destination, current.header[min(offset, len(current.header)):])
	copy(destination[headerLength:], current.photo.Content[max(offset-len(current.header), 0):])
	return nil
}

func (r *reader) startFetches() {
	for len(r.unstarted) > 0 && len(r.fetches) < maxReadAheadCount {
		next := r.unstarted[0]
		if len(r.fetches) > 0 && r.fetchBytes+int64(next.RecordSize) > maxReadAheadBytes {
			return
		}
		started := &fetch{Needle: next, done: make(chan struct{})}
		r.unstarted, r.fetches, r.fetchBytes = r.unstarted[1:], append(r.fetches, started), r.fetchBytes+int64(next.RecordSize)
		go func() {
			defer close(started.done)
			if started.photo, started.err = r.volume.readPhoto(next.ID); started.err == nil {
				started.header = needle.Header{ID: next.ID, ContentSize: uint32(len(started.photo.Content)), ContentType: started.photo.ContentType}.Append(nil)
			}
		}()
	}
}

// readPhoto returns the errors of volumesource.Reader. A listed needle is also absent if its upload was never acknowledged.
func (v *sourceVolume) readPhoto(id photoid.ID) (photo *router.Photo, err error) {
	for range maxReadAttemptCount {
		err = wait.Retry(v.ctx, overloadRetryWindow, overloadRetryInterval, func() (_ bool, err error) {
			photo, err = v.client.reader.Read(v.ctx, id)
			return errors.Is(err, errcode.Overloaded), err
		})
		if err == nil || errors.Is(err, errcode.Overloaded) {
			return photo, err
		}
		if err := v.checkDeleted(id); err != nil {
			return nil, err
		}
	}
	code := errcode.Corrupt
	if v.omittedCount.Add(1) > maxOmittedCount {
		code = errcode.Unavailable
	}
	return nil, code.Errorf("the peer site does not return needle %s: %v", id.Redacted(), err)
}
