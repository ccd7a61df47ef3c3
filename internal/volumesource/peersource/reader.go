package peersource

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// The reader of one data shard has this much in flight, or one larger needle. Ten of them fill 300 MB/s at 60 ms.
	maxReadAheadBytes, maxReadAheadCount = 2 << 20, 16

	// exportTimeout, besides the transfer, is the time for which a read waits behind those of the peer's clients.
	exportTimeout                              = 5 * time.Second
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
	record *buffer.Buffer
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
			previous.record.Release()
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
	if size := len(current.record.Bytes); offset+len(destination) > size {
		return errcode.Corrupt.Errorf("needle %s has %d bytes at the peer site, expected %d", id.Redacted(), size, current.RecordSize)
	}
	copy(destination, current.record.Bytes[offset:])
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
			started.record, started.err = r.volume.readRecord(next)
		}()
	}
}

// readRecord prefers a read that yields to the peer's clients. An ordinary one recovers from moves, failures and damage.
func (v *sourceVolume) readRecord(listed volumesource.Needle) (*buffer.Buffer, error) {
	if record := v.client.exportNeedle(v.ctx, listed); record != nil {
		return record, nil
	}
	photo, err := v.readPhoto(listed.ID)
	if err != nil {
		return nil, err
	}
	defer photo.Release()
	header := needle.Header{ID: listed.ID, ContentSize: uint32(len(photo.Content)), ContentType: photo.ContentType}
	record := buffer.Get(header.RecordSize())
	copy(record.Bytes[len(header.Append(record.Bytes[:0])):], photo.Content)
	return record, nil
}

// exportNeedle returns the verified record from the owner of its data shard, or nil after any failure.
func (c *Client) exportNeedle(ctx context.Context, listed volumesource.Needle) *buffer.Buffer {
	view := c.reader.Routes().GetView(listed.ID.Volume)
	owner := view.Addresses.GetPeer(view.Placement.Members[listed.ID.Key.ShardIndex()])
	if view.Placement.Generation == 0 || c.transport.Peers.IsSilent(owner.Address) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, exportTimeout+time.Duration(listed.RecordSize)*(time.Second/admission.MinTransferRate))
	defer cancel()
	_, record, err := protocol.ExportNeedle.CallWithBody(ctx, c.transport, owner, &protocol.PhotoRequest{ID: listed.ID}, transport.Body{})
	if err != nil {
		return nil
	}
	if _, _, err := needle.Verify(listed.ID, record.Bytes); err != nil {
		record.Release()
		return nil
	}
	return record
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
