package needlelog

// DetectTruncation enters the needles that end beyond the file into the Status, and reports whether it has added any.
func (l *Log) DetectTruncation() (isTruncated bool, err error) {
	l.mutex.RLock()
	syncedSize := l.checkpoint.SyncedSize
	l.mutex.RUnlock()
	size, err := l.file.Size()
	if err != nil || size >= syncedSize {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, value := range l.index {
		if value.recordOffset < syncedSize && value.recordOffset+int64(value.recordSize) > size && !l.damagedNeedles[key] {
			l.damagedNeedles[key], isTruncated = true, true
		}
	}
	return isTruncated, nil
}
