package needlelog

import (
	"encoding/binary"
	"slices"
)

// A run is a range of frames whose sequence numbers ascend, apart from maxReorderDistance. A merge or a repair starts
// another run. The first maxReorderDistance frames of such a run are its head, and may have any order, which bounds
// the number of runs. The run list holds their offsets. It only guides SearchNeedle, so it needs no checksum.
const (
	runListOffset    = damageListOffset + damageListSize
	runListEntrySize = 8
	maxRunListSize   = firstFrameOffset - runListOffset
)

// runTracker builds the run list from the frames of a log, in their order.
type runTracker struct {
	// list only grows.
	list []byte
	// remainingHeadCount is the number of frames that the head of the last run has yet to take.
	remainingHeadCount int
	// maxSequence is the highest sequence number of the last run after its head.
	maxSequence int64
}

func (r *runTracker) addFrame(frame *frameHeader) {
	switch sequence := int64(frame.needle.ID.Key.Sequence()); {
	case r.remainingHeadCount > 0:
		r.remainingHeadCount--
	case sequence > r.maxSequence-maxReorderDistance:
		r.maxSequence = max(r.maxSequence, sequence)
	case len(r.list) < maxRunListSize:
		r.list = binary.BigEndian.AppendUint64(r.list, uint64(frame.offset))
		r.remainingHeadCount, r.maxSequence = maxReorderDistance-1, 0
	}
}

// readRunList returns the entries of the first block of a log.
func readRunList(block []byte) []byte {
	list := block[runListOffset:firstFrameOffset]
	for size := 0; size < len(list); size += runListEntrySize {
		if binary.BigEndian.Uint64(list[size:]) == 0 {
			return list[:size]
		}
	}
	return list
}

// parseRunList returns the offsets of list that are within a log of fileSize, in ascending order.
func parseRunList(list []byte, fileSize int64) (offsets []int64) {
	for entry := range slices.Chunk(list, runListEntrySize) {
		if offset := int64(binary.BigEndian.Uint64(entry)); offset > firstFrameOffset && offset < fileSize {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	return offsets
}

// writeRunList does not sync. It also erases the further entries of an earlier list. The caller holds writeMutex.
func (l *Log) writeRunList(list []byte) error {
	padded := make([]byte, max(len(list), len(l.writtenRunList)))
	copy(padded, list)
	_, err := l.watchedFile.WriteAt(padded, runListOffset)
	if err == nil {
		l.writtenRunList = list
	}
	return err
}
