package volume

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/needle"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// PendingAppend is a needle that is written but may not be durable.
type PendingAppend struct {
	log   *Log
	frame frameHeader
	// isWritten and isSynced are guarded by the mutex of log.
	isWritten bool
	isSynced  bool
}

// ID returns the ID of the needle.
func (p *PendingAppend) ID() photoid.ID { return p.frame.needle.ID }

// Append durably stores a needle, whatever the size of the log. It supersedes an earlier copy with
// the same ID. The caller has verified content against header.
func (l *Log) Append(header needle.Header, content []byte) error {
	l.mutex.Lock()
	pending, err := l.reserveFrame(header)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := pending.writeFrame(content); err != nil {
		return err
	}
	return pending.Commit()
}

// StartAppendWithNewKey writes a needle under the next key of the data shard with the fewest bytes.
// The caller has verified content against header, and must call Commit. A log that already has
// sizeLimit bytes or MaxNeedleCount needles refuses with errcode.Conflict.
func (l *Log) StartAppendWithNewKey(header needle.Header, content []byte, sizeLimit int64) (*PendingAppend, error) {
	pending, err := l.reserveFrameWithNewKey(header, sizeLimit)
	if err != nil {
		return nil, err
	}
	if err := pending.writeFrame(content); err != nil {
		return nil, err
	}
	return pending, nil
}

func (l *Log) reserveFrameWithNewKey(header needle.Header, sizeLimit int64) (*PendingAppend, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isFull(sizeLimit) {
		return nil, errcode.Conflict.Errorf("volume %s is full: it has %d bytes and %d needles", l.identity.Volume, l.size, l.frameCount)
	}
	shardIndex := slices.Index(l.shardBytes[:], slices.Min(l.shardBytes[:]))
	header.ID.Key = photoid.NewKey(shardIndex, l.nextSequence)
	return l.reserveFrame(header)
}

func (l *Log) reserveFrame(header needle.Header) (*PendingAppend, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	pending := &PendingAppend{log: l, frame: frameHeader{offset: l.size, salt: l.salt, needle: header}}
	l.unsynced = append(l.unsynced, pending)
	pending.frame.syncedOffset = l.unsynced[0].frame.offset
	l.size = pending.frame.endOffset()
	l.countFrame(&pending.frame)
	return pending, nil
}

func (p *PendingAppend) writeFrame(content []byte) error {
	log, header := p.log, p.frame.encode()
	log.writeMutex.Lock()
	_, err := log.file.WriteAt(header, p.frame.offset)
	if err == nil {
		_, err = log.file.WriteAt(content, p.frame.offset+int64(len(header)))
	}
	log.writeMutex.Unlock()

	log.mutex.Lock()
	defer log.mutex.Unlock()
	p.isWritten = err == nil
	log.failure = cmp.Or(log.failure, err)
	return err
}

// Commit returns once the needle is durable and indexed. Concurrent calls share one sync.
func (p *PendingAppend) Commit() error {
	log := p.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for !p.isSynced {
		switch {
		case log.isSyncing:
			log.syncEnded.Wait()
		case log.failure != nil:
			return log.failure
		default:
			log.syncWrittenFrames()
		}
	}
	return nil
}

// syncWrittenFrames is called with the mutex held, and releases it during the sync.
func (l *Log) syncWrittenFrames() {
	batch := slices.DeleteFunc(slices.Clone(l.unsynced), func(pending *PendingAppend) bool { return !pending.isWritten })
	l.isSyncing = true
	l.mutex.Unlock()
	err := l.file.Sync()
	l.mutex.Lock()
	l.isSyncing = false
	l.syncEnded.Broadcast()
	if err != nil {
		l.failure = cmp.Or(l.failure, err)
		return
	}
	for _, pending := range batch {
		pending.isSynced = true
		l.indexFrame(&pending.frame)
	}
	l.unsynced = slices.DeleteFunc(l.unsynced, func(pending *PendingAppend) bool { return pending.isSynced })
}
