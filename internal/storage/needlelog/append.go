package needlelog

import (
	"cmp"
	"io"
	"net"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxPreallocationSize bounds the space that a log takes ahead of its frames. Appends that are synced one
// by one would otherwise fragment the file.
const maxPreallocationSize = 64 << 20

// PendingAppend is a needle that has a position in the log but may not be durable.
type PendingAppend struct {
	log     *Log
	frame   frameHeader
	content []byte
	// gapSize is the number of zeros before the frame.
	gapSize int64
	// isCached is set if the needle is written through the page cache.
	isCached bool
}

// ID returns the ID of the needle.
func (p *PendingAppend) ID() photoid.ID { return p.frame.needle.ID }

// Append durably stores a needle, whatever the size of the log. It supersedes an earlier copy with
// the same ID. The caller has verified content against header. The write bypasses the page cache,
// because reads prefer the primary (journal/uploads.md).
func (l *Log) Append(header needle.Header, content []byte) error {
	l.mutex.Lock()
	pending, err := l.reserveFrame(header, content, false)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return pending.Commit()
}

// StartAppendWithNewKey writes a needle under the next key of the data shard with the fewest bytes.
// The caller has verified content against header, and must call Commit. A log that already has
// sizeLimit bytes or MaxNeedleCount needles refuses with errcode.Conflict. A failed write returns
// the needle with its error, because the next Open may find it intact.
func (l *Log) StartAppendWithNewKey(header needle.Header, content []byte, sizeLimit int64) (*PendingAppend, error) {
	pending, err := l.reserveFrameWithNewKey(header, content, sizeLimit)
	if err != nil {
		return nil, err
	}
	return pending, l.writeReservedFrames()
}

func (l *Log) reserveFrameWithNewKey(header needle.Header, content []byte, sizeLimit int64) (*PendingAppend, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isFull(sizeLimit) {
		err := errcode.Convert(errcode.Conflict.Errorf("volume %s is full: it has %d bytes and %d needles", l.identity.Volume, l.size, l.frameCount))
		err.Reason = errcode.VolumeFull
		return nil, err
	}
	shardIndex := slices.Index(l.shardBytes[:], slices.Min(l.shardBytes[:]))
	header.ID.Key = photoid.NewKey(shardIndex, l.nextSequence)
	return l.reserveFrame(header, content, true)
}

func (l *Log) reserveFrame(header needle.Header, content []byte, isCached bool) (*PendingAppend, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	pending := &PendingAppend{log: l, frame: frameHeader{offset: l.size, salt: l.salt, needle: header}, content: content, isCached: isCached}
	if !isCached {
		pending.gapSize = computeGapSize(l.size, header)
		pending.frame.offset += pending.gapSize
	}
	l.unsynced, l.unwritten = append(l.unsynced, pending), append(l.unwritten, pending)
	pending.frame.syncedOffset = l.unsynced[0].frame.offset
	l.size = pending.frame.endOffset()
	l.countFrame(&pending.frame)
	return pending, nil
}

// writeReservedFrames returns once every frame that was reserved before the call is written.
func (l *Log) writeReservedFrames() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	batch, err := l.unwritten, l.failure
	l.unwritten = nil
	l.mutex.Unlock()
	if err != nil || len(batch) == 0 {
		return err
	}
	err = l.writeBatch(batch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = cmp.Or(l.failure, err)
	return err
}

// writeBatch writes consecutive frames.
func (l *Log) writeBatch(batch []*PendingAppend) error {
	offset, endOffset := batch[0].frame.offset-batch[0].gapSize, batch[len(batch)-1].frame.endOffset()
	if endOffset > l.preallocatedSize {
		l.preallocatedSize = endOffset + min(endOffset, maxPreallocationSize)
		l.watchedFile.Preallocate(offset, l.preallocatedSize-offset)
	}
	parts := make(net.Buffers, 0, 3*len(batch))
	isCached := false
	for _, pending := range batch {
		if pending.gapSize > 0 {
			parts = append(parts, zeroBlock[:pending.gapSize])
		}
		parts = append(parts, pending.frame.encode(), pending.content)
		isCached = isCached || pending.isCached
	}
	if err := l.checkSizeBeforeWrite(offset); err != nil {
		return err
	}
	if !isCached {
		return l.direct.appendParts(offset, parts)
	}
	_, err := parts.WriteTo(io.NewOffsetWriter(l.watchedFile, offset))
	return err
}

// Commit returns once the needle is durable and indexed, and a durable checkpoint covers it, so that no Open takes
// damage to it for a torn write. That takes two syncs, each of which concurrent calls share.
func (p *PendingAppend) Commit() error {
	log := p.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for log.committedSize < p.frame.endOffset() {
		if log.isSyncing {
			log.syncEnded.Wait()
			continue
		}
		// After a failure this only waits for the write in progress, which may still read p.content.
		if err := log.syncReservedFrames(); err != nil {
			return err
		}
	}
	return nil
}

// syncReservedFrames is called with the mutex held, and releases it during the write and the sync.
func (l *Log) syncReservedFrames() error {
	batchLength, coveredSize := len(l.unsynced), l.writtenCheckpointSize
	l.isSyncing = true
	l.mutex.Unlock()
	err := l.writeReservedFrames()
	if err == nil {
		err = l.watchedFile.Sync()
	}
	l.mutex.Lock()
	defer func() {
		l.isSyncing = false
		l.syncEnded.Broadcast()
	}()
	if err != nil {
		l.failure = cmp.Or(l.failure, err)
		return err
	}
	l.committedSize = coveredSize
	for _, pending := range l.unsynced[:batchLength] {
		l.indexFrame(&pending.frame)
		l.checkpoint.SyncedSize = pending.frame.endOffset()
	}
	l.unsynced = slices.Delete(l.unsynced, 0, batchLength)
	l.mutex.Unlock()
	_, _ = l.writeCheckpoint() // The next sync returns the failure.
	l.mutex.Lock()
	return nil
}
