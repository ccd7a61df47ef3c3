// Package needlelog implements the append-only needle log that holds a volume until it is sealed.
package needlelog

import (
	"cmp"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// MaxNeedleCount is the needle count at which a log is full. It bounds the memory of the index and
// the size of a listing.
const MaxNeedleCount = 1_000_000

// Log is the needle log of one volume. It is safe for concurrent use.
type Log struct {
	// file and watchedFile are one open file. After Open, only writes and verification keep the watchdog of a vfs.WatchedFS.
	file, watchedFile vfs.File
	identity          Identity
	salt              salt

	// writeMutex keeps the writes in offset order. They overlap a sync but not each other. It guards
	// direct, preallocatedSize, headerArea and the written lists, and is locked before mutex.
	writeMutex       sync.Mutex
	direct           directWriter
	preallocatedSize int64
	// headerArea is the start of the file, as it was last read or written.
	headerArea []byte
	// writtenDamageList is nil unless this process has written the list of the file.
	writtenDamageList []byte
	// writtenRunList is the run list, as it was last read or written.
	writtenRunList []byte

	// mutex guards the fields below, and is never held during I/O.
	mutex sync.RWMutex
	// index holds synced needles only. Of several frames with one ID it holds the last.
	index map[indexKey]indexValue
	// checkpoint describes index.
	checkpoint checkpoint
	runs       runTracker
	// writtenCheckpointSize is the SyncedSize of the checkpoint that was last written, and committedSize that of the durable one.
	writtenCheckpointSize, committedSize int64
	// size, frameCount, shardBytes and nextSequence include the appends in progress, so concurrent
	// appends get distinct keys and spread over the shards.
	size         int64
	frameCount   int
	shardBytes   [clustermap.DataShardCount]int64
	nextSequence uint32
	// unsynced holds the appends in progress in offset order. All bytes before the first are durable.
	unsynced []*PendingAppend
	// unwritten is the end of unsynced that no write has taken yet.
	unwritten []*PendingAppend
	isSyncing bool
	syncEnded sync.Cond
	// failure is the first write or sync error. It ends all appends, because the kernel may have
	// discarded pages that a later sync would report as durable.
	failure error
	// damagedNeedles holds the needles whose indexed frame has failed its latest check.
	damagedNeedles map[indexKey]bool
	// isHeaderDamaged is set while the file header could not be repaired, and isReplaced once the path has named another file.
	isHeaderDamaged, isReplaced bool
	hasUnreadableBlock          bool
	// hasUnreportedTruncation is the next result of DetectTruncation.
	hasUnreportedTruncation bool
	// lastKey is the needle that was indexed last, and holeCheckKey the one that the next detectHole reads.
	lastKey, holeCheckKey indexKey
}

// indexKey is a photo ID without its volume.
type indexKey struct {
	cookie   uint64
	key      photoid.Key
	checksum uint32
}

type indexValue struct {
	recordOffset int64
	recordSize   uint32
}

func newIndexKey(id photoid.ID) indexKey { return indexKey{id.Cookie, id.Key, id.Checksum} }

func (k indexKey) getID(volume clustermap.VolumeID) photoid.ID {
	return photoid.ID{Volume: volume, Key: k.key, Cookie: k.cookie, Checksum: k.checksum}
}

// Entry describes one synced needle.
type Entry struct {
	ID           photoid.ID
	RecordOffset int64
	RecordSize   uint32
}

// Status is a snapshot of the counters of a log.
type Status struct {
	FileBytes   int64
	NeedleCount int
	// IsFull is set once StartAppendWithNewKey refuses needles.
	IsFull bool
	// HasLostFrames is set if frames that were synced are unreadable, and their needles have not been stored again.
	HasLostFrames bool
	// IsDamaged is set if the log lists a needle that it could not serve, now or after a restart.
	IsDamaged bool
	// HasUnreadableBlock is set once the device has failed a read, even if the log has another copy of the contents.
	HasUnreadableBlock bool
	// Revision is the argument of the last MarkComplete, or zero.
	Revision uint64
	// Failure is the error that ended appends, or nil.
	Failure error
}

func newLog(file vfs.File, identity Identity) *Log {
	log := &Log{
		file: file, watchedFile: file, identity: identity,
		index: map[indexKey]indexValue{}, damagedNeedles: map[indexKey]bool{},
	}
	log.syncEnded.L = &log.mutex
	return log
}

func createWithHeader(fs vfs.FS, path string, header logHeader) (*Log, error) {
	encoded, err := encodeHeaderArea(header, checkpoint{SyncedSize: firstFrameOffset})
	if err != nil {
		return nil, err
	}
	if err := vfs.ReplaceFile(fs, path, encoded); err != nil {
		return nil, err
	}
	return Open(fs, path, header.Identity)
}

// NewFailed returns an empty log with no file, whose appends fail with failure. It stands in for a
// log that could not be created.
func NewFailed(failure error) *Log {
	log := newLog(nil, Identity{})
	log.failure = failure
	return log
}

// Close closes the file. Appends in progress and reads of sections then fail.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// Find returns the unverified record of a needle.
func (l *Log) Find(id photoid.ID) (record vfs.Section, found bool) {
	l.mutex.RLock()
	value, found := l.index[newIndexKey(id)]
	l.mutex.RUnlock()
	if !found || id.Volume != l.identity.Volume {
		return vfs.Section{}, false
	}
	return vfs.Section{File: l.file, Offset: value.recordOffset, Length: int64(value.recordSize)}, true
}

// ListNeedles returns the synced needles in file order.
func (l *Log) ListNeedles() []Entry { return l.ListNeedlesFrom(0) }

// ListNeedlesFrom is ListNeedles for the records that start at offset or later. It scans the whole index unless there is none.
func (l *Log) ListNeedlesFrom(offset int64) (entries []Entry) {
	l.mutex.RLock()
	if offset == 0 {
		entries = make([]Entry, 0, len(l.index))
	} else if l.index[l.lastKey].recordOffset < offset {
		l.mutex.RUnlock()
		return nil
	}
	for key, value := range l.index {
		if value.recordOffset >= offset {
			entries = append(entries, Entry{ID: key.getID(l.identity.Volume), RecordOffset: value.recordOffset, RecordSize: value.recordSize})
		}
	}
	l.mutex.RUnlock()
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.RecordOffset, b.RecordOffset) })
	return entries
}

// GetStatus returns the status of a log that is full at sizeLimit bytes.
func (l *Log) GetStatus(sizeLimit int64) Status {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return Status{
		FileBytes: l.size, NeedleCount: len(l.index), IsFull: l.isFull(sizeLimit),
		HasLostFrames: l.checkpoint.LostDigest != 0, Revision: l.checkpoint.Revision, Failure: l.failure,
		IsDamaged: len(l.damagedNeedles) > 0 || l.isHeaderDamaged || l.isReplaced, HasUnreadableBlock: l.hasUnreadableBlock,
	}
}

func (l *Log) isFull(sizeLimit int64) bool {
	return l.frameCount > 0 && l.size >= sizeLimit || l.frameCount >= MaxNeedleCount || l.nextSequence > photoid.MaxSequence
}

// countFrame updates the counters that key assignment uses.
func (l *Log) countFrame(frame *frameHeader) {
	key := frame.needle.ID.Key
	l.frameCount++
	l.nextSequence = max(l.nextSequence, key.Sequence()+1)
	if _, isDuplicate := l.index[newIndexKey(frame.needle.ID)]; !isDuplicate {
		l.shardBytes[key.ShardIndex()] += int64(frame.needle.RecordSize())
	}
}

// indexFrame adds a durable frame. It returns the hash of a needle that is new to the log, or zero.
func (l *Log) indexFrame(frame *frameHeader) (addedHash uint64) {
	l.runs.addFrame(frame)
	key := newIndexKey(frame.needle.ID)
	if l.lastKey = key; len(l.index) == 0 {
		l.holeCheckKey = key
	}
	if _, isDuplicate := l.index[key]; !isDuplicate {
		addedHash = computeIDHash(frame.needle.ID)
	}
	l.index[key] = indexValue{frame.offset + framePrefixSize, uint32(frame.needle.RecordSize())}
	delete(l.damagedNeedles, key)
	if frame.endOffset() > l.checkpoint.SyncedSize {
		l.checkpoint.Digest += addedHash
		if l.checkpoint.LostDigest != 0 {
			l.checkpoint.LostDigest -= addedHash
		}
	}
	return addedHash
}
