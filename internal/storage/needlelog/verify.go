package needlelog

import (
	"cmp"
	"errors"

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
	contents, err := l.readFrame(record.Offset, record.Length)
	if err != nil {
		return err
	}
	defer contents.Release()
	if _, isValid := parseFrameHeader(record.Offset-framePrefixSize, contents.Bytes); !isValid {
		return errcode.Corrupt.Errorf("frame header of needle %s fails its checksum", id.Redacted())
	}
	_, _, err = needle.Verify(id, contents.Bytes[framePrefixSize:])
	return err
}

// DropCache makes the next reads of the log use the device.
func (l *Log) DropCache() {
	if l.file != nil {
		l.file.DropCache()
	}
}

// RepairHeader rewrites a damaged file header from memory. The write needs no sync, because losing
// it leaves the log as it was.
func (l *Log) RepairHeader() (wasDamaged bool, err error) {
	if l.file == nil {
		return false, nil
	}
	if _, err := logFormat.Decode(l.file, &logHeader{}); !errors.Is(err, errcode.Corrupt) {
		return false, err
	}
	encoded, err := logFormat.Encode(logHeader{l.identity, l.salt})
	if err == nil {
		_, err = l.file.WriteAt(encoded, 0)
	}
	return true, err
}

// AppendRecord is Append for an unverified needle record.
func (l *Log) AppendRecord(id photoid.ID, record []byte) error {
	header, content, err := needle.Verify(id, record)
	if err != nil {
		return err
	}
	return l.Append(header, content)
}

// MergeLog appends the needles of source that l lacks. It continues after an error, and returns the first.
func (l *Log) MergeLog(source *Log) (firstErr error) {
	for _, entry := range source.ListNeedles() {
		if _, found := l.Find(entry.ID); found {
			continue
		}
		contents, err := source.readFrame(entry.RecordOffset, int64(entry.RecordSize))
		if err == nil {
			err = l.AppendRecord(entry.ID, contents.Bytes[framePrefixSize:])
			contents.Release()
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

func (l *Log) readFrame(recordOffset, recordSize int64) (*buffer.Buffer, error) {
	return vfs.Section{File: l.file, Offset: recordOffset - framePrefixSize, Length: framePrefixSize + recordSize}.Read()
}
