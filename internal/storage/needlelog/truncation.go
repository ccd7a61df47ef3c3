package needlelog

import "fmt"

// DetectTruncation enters the needles that end beyond the file into the Status. It reports whether it, or an append
// since the previous call, has added any.
func (l *Log) DetectTruncation() (isTruncated bool, err error) {
	l.mutex.RLock()
	syncedSize := l.checkpoint.SyncedSize
	l.mutex.RUnlock()
	size, err := l.file.Size()
	if err != nil {
		return false, err
	}
	if size >= syncedSize && l.detectHole() {
		size = 0 // The start of the hole is unknown.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markTruncatedNeedles(size, syncedSize)
	isTruncated, l.hasUnreportedTruncation = l.hasUnreportedTruncation, false
	return isTruncated, nil
}

// detectHole reports whether the log has grown since the previous call, and the frame that was then the last has
// become zeros. A truncation between checkSizeBeforeWrite and the write leaves such a hole.
func (l *Log) detectHole() bool {
	l.mutex.Lock()
	key, hasGrown := l.holeCheckKey, l.holeCheckKey != l.lastKey
	offset, isDamaged := l.index[key].recordOffset-framePrefixSize, l.damagedNeedles[key]
	l.holeCheckKey = l.lastKey
	l.mutex.Unlock()
	if !hasGrown || isDamaged {
		return false
	}
	var stored salt
	_, err := l.file.ReadAt(stored[:], offset) // A read or a scrub handles a bad block.
	return err == nil && stored == salt{}
}

// checkSizeBeforeWrite precedes a write at offset, which would turn a truncation into a hole that no size reveals.
// It fails if an append in progress has lost bytes. The caller holds writeMutex.
func (l *Log) checkSizeBeforeWrite(offset int64) error {
	size, err := l.watchedFile.Size()
	if err != nil || size >= offset {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markTruncatedNeedles(size, offset)
	if l.unsynced[0].frame.offset < offset {
		return fmt.Errorf("log of volume %s was truncated from %d to %d bytes during an append", l.identity.Volume, offset, size)
	}
	return nil
}

// markTruncatedNeedles marks the needles between size and expectedSize as damaged. The caller holds mutex.
func (l *Log) markTruncatedNeedles(size, expectedSize int64) {
	if size >= expectedSize {
		return
	}
	for key, value := range l.index {
		if value.recordOffset < expectedSize && value.recordOffset+int64(value.recordSize) > size && !l.damagedNeedles[key] {
			l.damagedNeedles[key], l.hasUnreportedTruncation = true, true
		}
	}
}
