package needlelog

import (
	"bytes"
	"errors"
	"os"

	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// RepairHeader durably rewrites an unreadable, damaged or outdated file header and checkpoint from memory.
func (l *Log) RepairHeader() (wasDamaged bool, err error) {
	if l.file == nil {
		return false, nil
	}
	if wasDamaged, err = l.restoreFirstBlock(); wasDamaged && err == nil {
		err = l.syncCheckpoint()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A log that has failed syncs nothing, so a header that reads as intact may be only in the page cache.
	l.isHeaderDamaged = (wasDamaged || l.isHeaderDamaged) && (err != nil || l.failure != nil)
	return wasDamaged, err
}

func (l *Log) restoreFirstBlock() (wasDamaged bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	hasDiffered, err := l.compareHeaderArea(l.watchedFile, 0)
	if vfs.IsMediumError(err) {
		l.mutex.Lock()
		l.hasUnreadableBlock = true
		l.mutex.Unlock()
	} else if err != nil || !hasDiffered {
		return hasDiffered, err
	}
	if failure := l.GetStatus(0).Failure; failure != nil {
		return true, failure
	}
	// The write of a part of the block would have to read the rest.
	block := make([]byte, firstFrameOffset)
	copy(block, l.headerArea)
	copy(block[damageListOffset:], l.writtenDamageList)
	copy(block[runListOffset:], l.writtenRunList)
	return true, l.watchedFile.WriteDirectAt(0, block)
}

// DetectReplacement reports whether path names no file, or another one than the open file. It follows a successful
// RepairHeader. Another file gets the current checkpoint, by which the next Open finds the frames that it lacks.
func (l *Log) DetectReplacement(fs vfs.FS, path string) (isReplaced bool, err error) {
	if l.file == nil {
		return false, nil
	}
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isReplaced = l.isReplaced || isReplaced
		isReplaced = l.isReplaced
	}()
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if isReplaced, err = l.copyCheckpoint(file); isReplaced && err == nil {
		err = file.Sync()
	}
	return isReplaced, err
}

// copyCheckpoint leaves file its own header, whose salt it may need.
func (l *Log) copyCheckpoint(file vfs.File) (hasDiffered bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if hasDiffered, err = l.compareHeaderArea(file, checkpointOffset); hasDiffered && err == nil {
		_, err = file.WriteAt(l.headerArea[checkpointOffset:], checkpointOffset)
	}
	return hasDiffered, err
}

// compareHeaderArea compares file with headerArea from offset on. The caller holds writeMutex.
func (l *Log) compareHeaderArea(file vfs.File, offset int64) (hasDiffered bool, err error) {
	block, err := readFirstBlock(file)
	if err != nil {
		return false, err
	}
	if _, err := logFormat.Decode(bytes.NewReader(block), &logHeader{}); errors.Is(err, fileheader.ErrUnsupportedVersion) {
		return true, err
	}
	return !bytes.Equal(block[offset:headerAreaSize], l.headerArea[offset:]), nil
}
