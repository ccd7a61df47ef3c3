package peersource

import (
	"context"
	"errors"
	"sync"
	"time"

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
	// The reader of one data shard has this much in flight. Ten of them fill about 400 MB/s at 60 ms.
	maxReadAheadBytes, maxReadAheadCount = 3 << 20, 16
	maxPartSize                          = 1 << 20

	overloadRetryWindow, overloadRetryInterval = 20 * time.Second, 250 * time.Millisecond
	// outageRetryWindow is the time for which an import waits for the peer site, because a new job would copy everything again.
	outageRetryWindow, outageRetryInterval = 2 * time.Minute, time.Second
	// maxReadAttemptCount is the number of failures, each followed by a successful sync of the volume, that make a needle unreadable.
	maxReadAttemptCount = 2
	// maxOmittedCount separates single damaged needles from a failing source, which ends the job.
	maxOmittedCount = 64
)

// fetch is the read of one part of a record. bytes and err are set before done is closed.
type fetch struct {
	protocol.FetchNeedleRequest
	done  chan struct{}
	bytes *buffer.Buffer
	err   error
}

type reader struct {
	volume *sourceVolume
	// unstarted begins with the needle whose next part is at nextOffset. readRecord reads that needle at most once.
	unstarted  []volumesource.Needle
	nextOffset uint32
	readRecord func() ([]byte, error)
	// fetches starts with the part that ReadRange has last used. Their lengths total fetchBytes.
	fetches    []*fetch
	fetchBytes uint32
}

func (v *sourceVolume) NewReader(needles []volumesource.Needle) volumesource.Reader {
	return &reader{volume: v, unstarted: needles}
}

func (r *reader) ReadRange(ctx context.Context, id photoid.ID, offset int, destination []byte) error {
	for len(destination) > 0 {
		if r.startFetches(); len(r.fetches) == 0 {
			return errcode.Internal.Errorf("offset %d of needle %s is not among the remaining ones of the reader", offset, id.Redacted())
		}
		current := r.fetches[0]
		if current.ID != id || offset >= int(current.Offset+current.Length) {
			if wait.IsClosed(current.done) {
				current.bytes.Release()
			}
			r.fetches[0], r.fetches, r.fetchBytes = nil, r.fetches[1:], r.fetchBytes-current.Length
			continue
		}
		select {
		case <-current.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if current.err != nil {
			return current.err
		}
		length := copy(destination, current.bytes.Bytes[offset-int(current.Offset):])
		offset, destination = offset+length, destination[length:]
	}
	return nil
}

func (r *reader) startFetches() {
	for len(r.unstarted) > 0 && len(r.fetches) < maxReadAheadCount && r.fetchBytes <= maxReadAheadBytes-maxPartSize {
		listed := r.unstarted[0]
		if r.nextOffset == 0 {
			r.readRecord = sync.OnceValues(func() ([]byte, error) { return r.volume.readRecord(listed) })
		}
		started, readRecord := &fetch{done: make(chan struct{})}, r.readRecord
		started.ID, started.Offset, started.Length = listed.ID, r.nextOffset, min(listed.RecordSize-r.nextOffset, maxPartSize)
		r.fetches, r.fetchBytes = append(r.fetches, started), r.fetchBytes+started.Length
		if r.nextOffset += started.Length; r.nextOffset == listed.RecordSize {
			r.unstarted, r.nextOffset = r.unstarted[1:], 0
		}
		go func() {
			defer close(started.done)
			started.bytes, started.err = r.volume.readPart(started.FetchNeedleRequest, listed.RecordSize, readRecord)
		}()
	}
}

// readPart uses readRecord only if the owner fails although the peer site serves the volume.
func (v *sourceVolume) readPart(request protocol.FetchNeedleRequest, recordSize uint32, readRecord func() ([]byte, error)) (part *buffer.Buffer, err error) {
	window, download := v.client.Window, &Download{Size: int(request.Length)}
	if err := window.Acquire(v.ctx); err != nil {
		return nil, err
	}
	defer window.Release(download.Size)
	for isAfterOutage := false; ; {
		if part = v.exportPart(download, request, recordSize, isAfterOutage); part != nil {
			return part, nil
		}
		if isAfterOutage, err = v.waitForPeer(); err != nil {
			return nil, err
		} else if !isAfterOutage {
			break
		}
	}
	record, err := readRecord()
	if err != nil {
		return nil, err
	}
	window.RecordBytes(download.Size)
	part = buffer.Get(download.Size)
	copy(part.Bytes, record[request.Offset:])
	return part, nil
}

// waitForPeer returns once the peer site has answered a lookup since the call, or within outageRetryInterval before it.
// It reports whether that has ended an outage.
func (v *sourceVolume) waitForPeer() (isAfterOutage bool, err error) {
	outageCount := v.outageCount.Load()
	v.outageMutex.Lock()
	defer v.outageMutex.Unlock()
	if v.outageErr == nil && time.Since(v.lookupTime) > outageRetryInterval {
		v.outageErr = wait.Retry(v.ctx, outageRetryWindow, outageRetryInterval, func() (bool, error) {
			_, err := v.client.FetchView(v.ctx, v.source.Volume)
			if err != nil {
				v.outageCount.Add(1)
			}
			return err != nil, err
		})
		v.lookupTime = time.Now()
	}
	return v.outageCount.Load() != outageCount, v.outageErr
}

// exportPart returns verified bytes from the owner of the data shard, which serves its clients first, or nil after any failure.
// An outage has left every owner marked as unresponsive.
func (v *sourceVolume) exportPart(download *Download, request protocol.FetchNeedleRequest, recordSize uint32, isAfterOutage bool) *buffer.Buffer {
	c := v.client
	view := c.reader.Routes().GetView(request.ID.Volume)
	owner := view.Addresses.GetPeer(view.Placement.Members[request.ID.Key.ShardIndex()])
	if view.Placement.Generation == 0 || c.transport.Peers.IsUnresponsive(owner.Address) && !isAfterOutage {
		return nil
	}
	part, err := download.Run(v.ctx, func(ctx context.Context, offset int, body transport.Body) (*buffer.Buffer, error) {
		remainder := request
		remainder.Offset, remainder.Length = request.Offset+uint32(offset), request.Length-uint32(offset)
		_, bytes, err := protocol.ExportNeedle.CallWithBody(ctx, c.transport, owner, &remainder, body)
		return bytes, err
	}, func(count int) {
		c.Window.RecordBytes(count)
		v.onBytes(count)
	})
	if err == nil && request.Length == recordSize {
		_, _, err = needle.Verify(request.ID, part.Bytes)
	}
	if err != nil {
		part.Release()
		return nil
	}
	return part
}

// readRecord is an ordinary read, which recovers from moves, failures and damage, but needs memory for the whole record.
func (v *sourceVolume) readRecord(listed volumesource.Needle) ([]byte, error) {
	photo, err := v.readPhoto(listed.ID)
	if err != nil {
		return nil, err
	}
	defer photo.Release()
	header := needle.Header{ID: listed.ID, ContentSize: uint32(len(photo.Content)), ContentType: photo.ContentType}
	if header.RecordSize() != int(listed.RecordSize) {
		return nil, errcode.Corrupt.Errorf("needle %s has %d bytes at the peer site, expected %d", listed.ID.Redacted(), header.RecordSize(), listed.RecordSize)
	}
	return append(header.Append(make([]byte, 0, listed.RecordSize)), photo.Content...), nil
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
