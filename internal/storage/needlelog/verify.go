package needlelog

import (
	"cmp"
	"errors"
	"io"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// VerifyNeedle reads back the whole frame of a needle. It returns nil for a needle that the log lacks.
func (l *Log) VerifyNeedle(id photoid.ID) error {
	record, found := l.Find(id)
	if !found {
		return nil
	}
	err := l.verifyFrame(id, record)
	l.RecordCheck(id, record, err)
	return err
}

// IsNeedleDamaged reports whether the current frame of id has failed its latest check.
func (l *Log) IsNeedleDamaged(id photoid.ID) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.damagedNeedles[newIndexKey(id)]
}

// IsDamage reports whether the error of reading a frame is a property of the file.
func IsDamage(err error) bool {
	return errors.Is(err, errcode.Corrupt) || errors.Is(err, io.EOF) || vfs.IsMediumError(err)
}

// RecordCheck enters the result of reading section into the Status, if that is a part of the current record of id.
func (l *Log) RecordCheck(id photoid.ID, section vfs.Section, result error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := newIndexKey(id)
	if section.File != l.file || section.Offset < l.index[key].recordOffset {
		return
	}
	l.hasUnreadableBlock = l.hasUnreadableBlock || vfs.IsMediumError(result)
	if result == nil {
		delete(l.damagedNeedles, key)
	} else if IsDamage(result) {
		l.damagedNeedles[key] = true
	}
}

func (l *Log) verifyFrame(id photoid.ID, record vfs.Section) error {
	contents, err := l.readFrame(record.Offset, record.Length)
	if err != nil {
		return err
	}
	defer contents.Release()
	return verifyContents(id, record.Offset, contents.Bytes)
}

// verifyContents checks the bytes of a whole frame.
func verifyContents(id photoid.ID, recordOffset int64, contents []byte) error {
	if _, isValid := parseFrameHeader(recordOffset-framePrefixSize, contents); !isValid {
		return errcode.Corrupt.Errorf("frame header of needle %s fails its checksum", id.Redacted())
	}
	_, _, err := needle.Verify(id, contents[framePrefixSize:])
	return err
}

// DropCache makes the next reads of the log use the device.
func (l *Log) DropCache() {
	if l.file != nil {
		l.watchedFile.DropCache()
	}
}

// AppendRecord is Append for an unverified needle record.
func (l *Log) AppendRecord(id photoid.ID, record []byte) error {
	header, content, err := needle.Verify(id, record)
	if err != nil {
		return err
	}
	return l.Append(header, content)
}

// MergeLog appends the needles of source of which l has no intact copy. It continues after an error, and returns the first.
// After a success l can replace source, because source has lost no frames and l has its revision.
func (l *Log) MergeLog(source *Log) (firstErr error) {
	l.DropCache()
	for _, entry := range source.ListNeedles() {
		if _, found := l.Find(entry.ID); found && l.VerifyNeedle(entry.ID) == nil {
			continue
		}
		contents, err := source.readFrame(entry.RecordOffset, int64(entry.RecordSize))
		if err == nil {
			err = l.AppendRecord(entry.ID, contents.Bytes[framePrefixSize:])
			contents.Release()
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if firstErr != nil {
		return firstErr
	}
	status := source.GetStatus(0)
	if status.HasLostFrames {
		return errcode.Corrupt.Errorf("log of volume %s has lost frames, which cannot be merged", l.identity.Volume)
	}
	return l.updateCheckpoint(func(current *checkpoint) { current.Revision = max(current.Revision, status.Revision) })
}

func (l *Log) readFrame(recordOffset, recordSize int64) (*buffer.Buffer, error) {
	return vfs.Section{File: l.watchedFile, Offset: recordOffset - framePrefixSize, Length: framePrefixSize + recordSize}.Read()
}
