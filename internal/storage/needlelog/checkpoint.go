package needlelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	// Two copies of the checkpoint share a sector with the file header, so a power loss does not tear them.
	checkpointOffset = 256
	checkpointSize   = 4*8 + checksum.Size
	headerAreaSize   = checkpointOffset + 2*checkpointSize

	// FirstRevision is the revision of a log that was written without checkpoints.
	FirstRevision = 1
	// unknownDigest stands for the needles that a log without a readable checkpoint may have lost.
	unknownDigest = 1
)

// checkpoint describes the durable frames, so that Open can tell lost frames from torn ones. It is written
// after each sync, and an append is committed only by the sync that follows.
type checkpoint struct {
	SyncedSize int64
	// Digest is the sum of the hashes of the distinct IDs before SyncedSize.
	Digest uint64
	// LostDigest is that sum for the needles that the log has lost, less those that it has stored since.
	// It returns to zero if exactly the lost needles are copied back.
	LostDigest uint64
	// Revision is zero until MarkComplete.
	Revision uint64
}

func computeIDHash(id photoid.ID) uint64 {
	var encoded [photoid.BinarySize]byte
	return xxhash.Sum64(id.Append(encoded[:0]))
}

func encodeHeaderArea(header logHeader, current checkpoint) ([]byte, error) {
	header.HasCheckpoint = true
	encoded, err := logFormat.Encode(header)
	area := make([]byte, checkpointOffset, headerAreaSize)
	copy(area, encoded)
	fields, _ := binary.Append(nil, binary.BigEndian, current) // The type has a fixed size.
	fields = binary.BigEndian.AppendUint32(fields, checksum.Update(checksum.Compute(header.Salt[:]), fields))
	return append(append(area, fields...), fields...), err
}

func parseCheckpoint(area []byte, logSalt salt) (parsed checkpoint, isValid bool) {
	for offset := checkpointOffset; offset < headerAreaSize; offset += checkpointSize {
		fields := area[offset:][:checkpointSize-checksum.Size]
		if checksum.Update(checksum.Compute(logSalt[:]), fields) == binary.BigEndian.Uint32(area[offset+len(fields):]) {
			_, err := binary.Decode(fields, binary.BigEndian, &parsed)
			return parsed, err == nil
		}
	}
	return checkpoint{}, false
}

// readFirstBlock pads a short file with zeros.
func readFirstBlock(file io.ReaderAt) ([]byte, error) {
	block := make([]byte, firstFrameOffset)
	if _, err := file.ReadAt(block, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return block, nil
}

// writeCheckpoint also writes the run list, and does not sync. It writes nothing if the file is current or the log has failed.
func (l *Log) writeCheckpoint() (hasChanged bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.RLock()
	area, err := encodeHeaderArea(logHeader{Identity: l.identity, Salt: l.salt}, l.checkpoint)
	err = cmp.Or(l.failure, err)
	syncedSize, runList := l.checkpoint.SyncedSize, l.runs.list
	l.mutex.RUnlock()
	hasOtherRuns := !bytes.Equal(runList, l.writtenRunList)
	if err != nil || bytes.Equal(area, l.headerArea) && !hasOtherRuns {
		return false, err
	}
	if _, err = l.watchedFile.WriteAt(area, 0); err == nil && hasOtherRuns {
		err = l.writeRunList(runList)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.failure = cmp.Or(l.failure, err)
		return false, err
	}
	l.headerArea, l.writtenCheckpointSize = area, syncedSize
	return true, nil
}

// updateCheckpoint returns once the result of update is durable.
func (l *Log) updateCheckpoint(update func(*checkpoint)) error {
	l.mutex.Lock()
	update(&l.checkpoint)
	l.mutex.Unlock()
	if hasChanged, err := l.writeCheckpoint(); !hasChanged {
		return err
	}
	return l.syncCheckpoint()
}

func (l *Log) syncCheckpoint() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.isSyncing {
		l.syncEnded.Wait()
	}
	return l.syncReservedFrames()
}

// MarkComplete durably records that the log holds every acknowledged upload, whatever it has lost before.
func (l *Log) MarkComplete(revision uint64) error {
	return l.updateCheckpoint(func(current *checkpoint) { current.LostDigest, current.Revision = 0, revision })
}
