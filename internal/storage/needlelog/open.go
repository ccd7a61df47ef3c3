package needlelog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// searchWindowSize is the read size of the search for the next frame after a damaged range.
	searchWindowSize = 256 << 10
	// The frame headers are prefetched in at most maxSegmentCount segments of at least minSegmentSize bytes.
	maxSegmentCount = 32
	minSegmentSize  = 16 << 20
)

// Open recovers the log at path. It reads every frame header, but only the content that a crash may
// have torn. If the file cannot be written, the log serves reads and reports a Failure.
// An unreadable block costs only the frames that have bytes in it.
func Open(fs vfs.FS, path string, identity Identity) (*Log, error) {
	unscanned, err := OpenUnscanned(fs, path, identity)
	if err != nil {
		return nil, err
	}
	return unscanned.ScanFrames()
}

// UnscannedLog is a log between the two steps of Open. Its fields do not change.
type UnscannedLog struct {
	log  *Log
	path string
	size int64
	// reader belongs to the scan, which needs the errors of the header area.
	reader *vfs.TolerantReader
	// damagedOffsets holds the entries of the damage list.
	damagedOffsets map[int64]bool
	// runOffsets holds the start of each run but the first.
	runOffsets []int64
}

// OpenUnscanned reads only the header area. The caller must call ScanFrames once.
func OpenUnscanned(fs vfs.FS, path string, identity Identity) (*UnscannedLog, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	u := &UnscannedLog{log: newLog(file, identity), path: path, reader: &vfs.TolerantReader{File: file}}
	if u.damagedOffsets, err = u.log.loadHeaderArea(u.reader, path); err != nil {
		return nil, u.closeAfterError(errors.Join(u.reader.Err, err))
	}
	if u.size, err = file.Size(); err != nil {
		return nil, u.closeAfterError(err)
	}
	u.runOffsets = parseRunList(u.log.writtenRunList, u.size)
	return u, nil
}

// ScanFrames completes Open. It closes the file after an error.
func (u *UnscannedLog) ScanFrames() (*Log, error) {
	log := u.log
	if err := log.loadFrames(u.reader, u.size); err != nil {
		return nil, u.closeAfterError(err)
	}
	if err := log.verifyListedNeedles(u.reader, u.damagedOffsets); err != nil {
		return nil, u.closeAfterError(err)
	}
	log.hasUnreadableBlock, log.holeCheckKey = u.reader.Err != nil, log.lastKey
	log.file = vfs.GetUnwatchedFile(log.watchedFile)
	log.direct.file = log.watchedFile
	return log, nil
}

func (u *UnscannedLog) closeAfterError(err error) error {
	return errors.Join(fmt.Errorf("open log %s: %w", u.path, err), u.log.Close())
}

func (l *Log) loadFrames(reader *vfs.TolerantReader, fileSize int64) error {
	l.size = max(fileSize, firstFrameOffset)
	l.prefetchHeaders()
	found, err := l.indexSyncedFrames(reader)
	if err != nil {
		return err
	}
	l.recordUnreadableBlocks(reader)
	for index := range found.tail {
		if err := l.recoverFrame(reader, &found.tail[index]); err != nil {
			return err
		}
	}
	l.eraseTruncatedHeader(found.endOffset)
	if l.failure == nil && l.size > firstFrameOffset {
		l.failure = l.syncTail(found.syncedOffset)
	}
	// Until this is durable, the previous checkpoint shows the same loss. An error is the log's Failure.
	_ = l.updateCheckpoint(func(current *checkpoint) {
		current.SyncedSize = l.size
		current.Digest -= found.missingDigest
		current.LostDigest += found.missingDigest
	})
	return nil
}

// recordUnreadableBlocks ends all writes if the checkpoint does not account for an unreadable block. The file then stays
// as it is, for a later Open that can read the block.
func (l *Log) recordUnreadableBlocks(reader *vfs.TolerantReader) {
	l.hasUnreadableBlock = reader.Err != nil
	if min(reader.UnreadableEndOffset, l.size) > l.checkpoint.SyncedSize {
		l.failure = cmp.Or(l.failure, reader.Err)
		l.checkpoint.LostDigest += unknownDigest
	}
}

// syncTail writes the bytes from offset on again, and syncs them. After a failed sync, the page cache can hold
// frames and erasures in clean pages that never reached the disk.
func (l *Log) syncTail(offset int64) error {
	window := buffer.Get(searchWindowSize)
	defer window.Release()
	if _, err := io.CopyBuffer(io.NewOffsetWriter(l.file, offset), io.NewSectionReader(l.file, offset, l.size-offset), window.Bytes); err != nil {
		return err
	}
	return l.file.Sync()
}

func (l *Log) loadHeaderArea(reader io.ReaderAt, path string) (damagedOffsets map[int64]bool, err error) {
	block, err := readFirstBlock(reader)
	if err != nil {
		return nil, err
	}
	header, err := l.parseHeader(reader, block, path)
	if err != nil {
		return nil, err
	}
	l.salt, l.headerArea, l.writtenRunList = header.Salt, block[:headerAreaSize], readRunList(block)
	stored, isValid := parseCheckpoint(block, l.salt)
	switch {
	case isValid:
		l.checkpoint = stored
	case header.HasCheckpoint:
		l.checkpoint.LostDigest = unknownDigest
	default:
		l.checkpoint.Revision = FirstRevision
	}
	return parseDamageList(block), nil
}

func (l *Log) parseHeader(reader io.ReaderAt, block []byte, path string) (header logHeader, err error) {
	_, err = logFormat.Decode(bytes.NewReader(block), &header)
	if errors.Is(err, errcode.Corrupt) {
		recovered, found, readErr := l.recoverSalt(reader, path)
		if found {
			return logHeader{Salt: recovered, HasCheckpoint: true}, nil
		}
		return header, errors.Join(err, readErr)
	}
	// The cluster ID is zero in a log that was created before the server's first heartbeat.
	if err == nil && (header.Volume != l.identity.Volume || header.Cluster != 0 && header.Cluster != l.identity.Cluster) {
		err = errcode.Conflict.Errorf("log holds volume %s of cluster %s, expected volume %s of cluster %s",
			header.Volume, header.Cluster, l.identity.Volume, l.identity.Cluster)
	}
	return header, err
}

func (l *Log) readFrameHeader(reader io.ReaderAt, offset int64) (frame frameHeader, isValid bool, err error) {
	encoded := buffer.Get(maxFrameHeaderSize)
	defer encoded.Release()
	count, err := reader.ReadAt(encoded.Bytes, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return frameHeader{}, false, err
	}
	frame, isValid = parseFrameHeader(offset, encoded.Bytes[:count])
	return frame, isValid && frame.needle.ID.Volume == l.identity.Volume, nil
}

// prefetchHeaders fills the page cache for indexSyncedFrames. Each header gives the offset of the next, so one
// walk of a full log would wait for 100,000 disk reads in turn.
func (l *Log) prefetchHeaders() {
	segmentSize := max(l.size/maxSegmentCount+1, minSegmentSize)
	var walks sync.WaitGroup
	for start := int64(firstFrameOffset); start < l.size && segmentSize < l.size; start += segmentSize {
		reader := &vfs.TolerantReader{File: l.file}
		// indexSyncedFrames reports a read error that matters.
		walks.Go(func() { _ = l.walkFrames(reader, start, min(start+segmentSize, l.size), func(frameHeader) {}) })
	}
	walks.Wait()
}

// scanResult is what the frame headers and the checkpoint show.
type scanResult struct {
	// tail holds the frames that may not have been synced.
	tail []frameHeader
	// The bytes before syncedOffset are known to be durable, and no frame ends after endOffset.
	syncedOffset, endOffset int64
	// missingDigest is the part of the checkpoint's digest that has no frames.
	missingDigest uint64
}

// indexSyncedFrames indexes the frames that the checkpoint or a later frame proves to be synced.
func (l *Log) indexSyncedFrames(reader io.ReaderAt) (scanResult, error) {
	found := scanResult{syncedOffset: firstFrameOffset, missingDigest: l.checkpoint.Digest}
	if l.checkpoint.SyncedSize <= l.size {
		found.syncedOffset = max(found.syncedOffset, l.checkpoint.SyncedSize)
	}
	found.endOffset = found.syncedOffset
	err := l.walkFrames(reader, firstFrameOffset, l.size, func(frame frameHeader) {
		found.syncedOffset, found.endOffset = max(found.syncedOffset, frame.syncedOffset), max(found.endOffset, frame.endOffset())
		if frame.endOffset() <= min(l.checkpoint.SyncedSize, l.size) {
			l.countFrame(&frame)
			found.missingDigest -= l.indexFrame(&frame)
			return
		}
		for ; len(found.tail) > 0 && found.tail[0].endOffset() <= frame.syncedOffset; found.tail = found.tail[1:] {
			l.countFrame(&found.tail[0])
			l.indexFrame(&found.tail[0])
		}
		found.tail = append(found.tail, frame)
	})
	return found, err
}

// walkFrames calls visit for each valid frame header from offset until endOffset, in order.
func (l *Log) walkFrames(reader io.ReaderAt, offset, endOffset int64, visit func(frameHeader)) error {
	for {
		frame, found, err := l.findNextFrame(reader, offset, endOffset)
		if !found {
			return err
		}
		visit(frame)
		offset = frame.endOffset()
	}
}

// findNextFrame returns the first valid frame header from offset until endOffset.
func (l *Log) findNextFrame(reader io.ReaderAt, offset, endOffset int64) (frame frameHeader, found bool, err error) {
	for offset < endOffset && err == nil {
		if frame, found, err = l.readFrameHeader(reader, offset); found && frame.salt == l.salt {
			return frame, true, nil
		} else if err == nil {
			offset, err = findBytes(reader, l.salt[:], offset+1, endOffset)
		}
	}
	return frameHeader{}, false, err
}

// findBytes returns the first position of pattern at or after offset. The result is at least endOffset if none precedes that.
func findBytes(reader io.ReaderAt, pattern []byte, offset, endOffset int64) (int64, error) {
	window := buffer.Get(searchWindowSize)
	defer window.Release()
	// The first read covers the gap before an aligned frame.
	for size := vfs.DirectAlignment + len(pattern); offset < endOffset; offset, size = offset+int64(size-len(pattern)+1), searchWindowSize {
		count, err := reader.ReadAt(window.Bytes[:size], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if index := bytes.Index(window.Bytes[:count], pattern); index >= 0 {
			return offset + int64(index), nil
		}
		if err != nil {
			break
		}
	}
	return endOffset, nil
}

// recoverFrame settles a frame that may not have been synced, before a new frame declares it synced.
// It indexes an intact frame, and erases a torn one.
func (l *Log) recoverFrame(reader *vfs.TolerantReader, frame *frameHeader) error {
	if frame.endOffset() <= l.size {
		contents := buffer.Get(int(frame.size()))
		defer contents.Release()
		if _, err := reader.ReadAt(contents.Bytes, frame.offset); err != nil {
			return err
		}
		l.recordUnreadableBlocks(reader)
		if _, _, err := needle.Verify(frame.needle.ID, contents.Bytes[framePrefixSize:]); err == nil {
			l.countFrame(frame)
			l.indexFrame(frame)
			return nil
		}
	}
	if l.failure == nil {
		_, l.failure = l.file.WriteAt(make([]byte, framePrefixSize), frame.offset)
	}
	return nil
}

// eraseTruncatedHeader zeroes the end of the file after the last frame. The next append could otherwise
// complete a truncated header, and the next Open would skip the frames within its size.
func (l *Log) eraseTruncatedHeader(lastEndOffset int64) {
	offset := max(l.size-maxFrameHeaderSize, lastEndOffset)
	if l.failure == nil && offset < l.size {
		_, l.failure = l.file.WriteAt(make([]byte, l.size-offset), offset)
	}
}
