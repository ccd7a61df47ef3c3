package vfs

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// maxErrorDuration bounds the time that a TolerantReader spends in failed reads, each of which can take a disk seconds.
const maxErrorDuration = time.Minute

// mediumErrors are the results of reading a bad sector, or a block that fails a checksum of the device or the file system.
var mediumErrors = []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG}

// IsMediumError reports whether a read may have failed for a reason that affects only a part of the file.
func IsMediumError(err error) bool {
	return slices.ContainsFunc(mediumErrors, func(target error) bool { return errors.Is(err, target) })
}

// TolerantReader reads the unreadable blocks of File as zeros. It is not safe for concurrent use.
type TolerantReader struct {
	File File
	// Err is the error of the latest unreadable block, or nil.
	Err error
	// UnreadableEndOffset is the highest offset at which a range of substituted zeros has ended.
	UnreadableEndOffset int64

	errorDuration time.Duration
}

// ReadAt implements io.ReaderAt. After maxErrorDuration, every block counts as unreadable.
func (r *TolerantReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	if count, err := r.callRead(r.File.ReadAt, destination, offset); !IsMediumError(err) {
		return count, err
	}
	for count < len(destination) && err == nil {
		blockOffset := offset + int64(count)
		block := destination[count:min(len(destination), count+DirectAlignment-int(blockOffset%DirectAlignment))]
		// The page cache may read several blocks as one unit, which fails as a whole.
		var length int
		if length, err = r.callRead(r.File.ReadDirectAt, block, blockOffset); IsMediumError(err) {
			clear(block)
			r.Err, r.UnreadableEndOffset = err, max(r.UnreadableEndOffset, blockOffset+int64(len(block)))
			length, err = len(block), nil
		}
		count += length
	}
	return count, err
}

func (r *TolerantReader) callRead(read func([]byte, int64) (int, error), destination []byte, offset int64) (int, error) {
	if r.Err != nil && r.errorDuration >= maxErrorDuration {
		return 0, r.Err
	}
	startTime := time.Now()
	count, err := read(destination, offset)
	if IsMediumError(err) {
		r.errorDuration += time.Since(startTime)
	}
	return count, err
}
