package shard

import (
	"context"
	"errors"
	"os"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const bitsPerWord = 64

// Writer fills a temporary file with blocks in any order, and installs it once it has them all.
// Calls of WriteBlocks and WriteBack may overlap each other, but not Install or Abort.
type Writer struct {
	scheduler *ioscheduler.Scheduler
	fs        vfs.FS
	path      string
	file      *File
	// writtenBlocks is a bitmap, so that a repeated write does not count twice.
	writtenBlocks     []atomic.Uint64
	missingBlockCount atomic.Int64
	// writeBackErr fails Install, whose sync may not repeat it.
	writeBackErr atomic.Pointer[error]
}

// Create starts the file that Install renames to path. header must be valid.
func Create(fs vfs.FS, path string, header *Header) (*Writer, error) {
	encoded, err := format.Encode(header)
	if err != nil {
		return nil, err
	}
	file, err := fs.Create(path + vfs.TemporarySuffix)
	if err != nil {
		return nil, err
	}
	blockCount := header.GetBodySize(header.ShardIndex) / BlockSize
	writer := &Writer{scheduler: fs.GetScheduler(path + vfs.TemporarySuffix),
		fs:            fs,
		path:          path,
		file:          newFile(file, header, int64(len(encoded))),
		writtenBlocks: make([]atomic.Uint64, blockCount/bitsPerWord+1),
	}
	writer.missingBlockCount.Store(blockCount)
	file.Preallocate(0, writer.file.Size())
	padded := make([]byte, writer.file.bodyOffset)
	copy(padded, encoded)
	if _, err := file.WriteAt(padded, 0); err != nil {
		return nil, errors.Join(err, writer.Abort())
	}
	return writer, nil
}

// WriteBlocks verifies at most ChunkSize bytes of whole blocks against checksums, and writes them at
// offset in the body.
func (w *Writer) WriteBlocks(offset int64, blocks, checksums []byte) error {
	file, length := w.file, int64(len(blocks))
	if err := file.Header.checkBlockRange(offset, length); err != nil || length == 0 {
		return err
	}
	if err := file.Header.VerifyBlocks(offset, blocks, checksums); err != nil {
		return err
	}
	if _, err := file.file.WriteAt(blocks, file.bodyOffset+offset); err != nil {
		return err
	}
	if _, err := file.file.WriteAt(checksums, file.checksumsOffset+getChecksumsSize(offset)); err != nil {
		return err
	}
	for blockIndex := offset / BlockSize; blockIndex < (offset+length)/BlockSize; blockIndex++ {
		if mask := uint64(1) << (blockIndex % bitsPerWord); w.writtenBlocks[blockIndex/bitsPerWord].Or(mask)&mask == 0 {
			w.missingBlockCount.Add(-1)
		}
	}
	return nil
}

// WriteBack follows WriteBlocks. If the range completes an operation of the disk, it sends the file up to there to the device,
// so that small steps share one operation and Install has little left to write.
func (w *Writer) WriteBack(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	size := w.scheduler.GetJobOperationSize()
	endOffset := (offset + length) / size * size
	if endOffset <= offset {
		return nil
	}
	err := w.file.file.WriteBack(ctx, class, w.file.bodyOffset+endOffset)
	if err != nil {
		w.writeBackErr.Store(&err)
	}
	return err
}

// Install makes the file durable under its final name and returns it open. After an error, call Abort.
func (w *Writer) Install() (*File, error) {
	if count := w.missingBlockCount.Load(); count > 0 {
		return nil, errcode.Conflict.Errorf("shard %d of volume %s lacks %d blocks", w.file.Header.ShardIndex, w.file.Header.Volume, count)
	}
	if err := w.writeBackErr.Load(); err != nil {
		return nil, *err
	}
	if err := vfs.InstallFile(w.fs, w.file.file, w.path+vfs.TemporarySuffix, w.path); err != nil {
		return nil, err
	}
	return w.file, nil
}

// Abort closes and removes the file, which a failed Install may already have renamed.
func (w *Writer) Abort() error {
	err := w.fs.Remove(w.path + vfs.TemporarySuffix)
	if errors.Is(err, os.ErrNotExist) {
		err = w.fs.Remove(w.path)
	}
	return errors.Join(err, w.Close())
}

// Close replaces Abort for a file that cannot be removed.
func (w *Writer) Close() error { return w.file.Close() }
