package vfs

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCachedAt makes raw system calls, which do not wake the runtime's monitor thread. One that waited for
// a hung disk would stop the whole process. RWF_NOWAIT alone does not rule that out: it still submits the
// read of a missing page, and an update of the access time waits for the file system's journal.
func (f osFile) ReadCachedAt(destination []byte, offset int64) bool {
	if f.updatesAccessTime || offset < 0 || len(destination) == 0 || len(destination) > MaxCachedReadSize {
		return false
	}
	var isComplete bool
	// Control fails only for a closed file, which the caller's next read reports.
	_ = f.raw.Control(func(descriptor uintptr) {
		isComplete = hasAllPages(descriptor, offset, len(destination)) && readWithoutWaiting(descriptor, destination, offset)
	})
	return isComplete
}

// hasAllPages reports whether the page cache has an entry for each page of a range. The read that fills an
// entry may still be in progress.
func hasAllPages(descriptor uintptr, offset int64, length int) bool {
	byteRange, pageSize := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, uint64(os.Getpagesize())
	var status unix.Cachestat_t
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, descriptor, uintptr(unsafe.Pointer(&byteRange)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	return errno == 0 && status.Cache == (byteRange.Off+byteRange.Len-1)/pageSize-byteRange.Off/pageSize+1
}

func readWithoutWaiting(descriptor uintptr, destination []byte, offset int64) (isComplete bool) {
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	// A 64-bit kernel ignores the high word of the offset.
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}
