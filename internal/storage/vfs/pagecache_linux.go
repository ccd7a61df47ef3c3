package vfs

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

var pageSize = int64(os.Getpagesize())

func (f *osFile) DropCache() { f.sendAdvice(0, 0, unix.FADV_DONTNEED) }

// sendAdvice fails only for a closed file, which the read that follows reports.
func (f *osFile) sendAdvice(offset, length int64, advice int) {
	_ = f.callWithDescriptor("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, advice) })
}

// isCached reports whether a range can be read without the device, unless a readahead is in progress or has failed. It starts no read.
func (f *osFile) isCached(offset, length int64) bool {
	var status unix.Cachestat_t
	err := f.callWithDescriptor("cachestat", func(descriptor int) error {
		// The call is raw, because it only inspects memory.
		pages := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
		_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&pages)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
		return convertErrno(errno)
	})
	if err == nil && int64(status.Cache) < countPages(offset, offset+length) {
		return false
	}
	// cachestat is the cheaper call, but needs Linux 6.5 and also counts the pages whose read is in progress.
	return err == nil && f.loadCount.Load() == 0 || f.findMissingPages(offset, offset+length).count == 0
}

func countPages(offset, end int64) int64 { return (end+pageSize-1)/pageSize - offset/pageSize }

// missingPages describes the pages of a range that are absent, or whose read is in progress or has failed.
type missingPages struct {
	// start is the offset of the first, and end that of the byte after the last.
	start, end, count int64
}

// findMissingPages counts every page as missing if the file system cannot map the file.
func (f *osFile) findMissingPages(offset, end int64) (missing missingPages) {
	if offset >= end {
		return missing
	}
	offset -= offset % pageSize
	states := make([]byte, countPages(offset, end))
	_ = f.callWithDescriptor("mincore", func(descriptor int) error {
		length := uintptr(end - offset)
		callSystem := syscall.Syscall6
		if f.allowsRawReads.Load() {
			callSystem = syscall.RawSyscall6
		}
		address, _, errno := callSystem(unix.SYS_MMAP, 0, length, unix.PROT_NONE, unix.MAP_SHARED, uintptr(descriptor), uintptr(offset))
		if errno == 0 {
			_, _, _ = syscall.RawSyscall(unix.SYS_MINCORE, address, length, uintptr(unsafe.Pointer(&states[0])))
			_, _, errno = callSystem(unix.SYS_MUNMAP, address, length, 0, 0, 0, 0)
		}
		return convertErrno(errno)
	})
	for index, state := range states {
		if state&1 != 0 {
			continue
		}
		missing.end = offset + int64(index+1)*pageSize
		if missing.count++; missing.count == 1 {
			missing.start = missing.end - pageSize
		}
	}
	return missing
}

// fillCache reads the bytes from offset to readaheadEnd into the page cache, with one operation of the device if
// their size and the file's extents allow it. It waits for those before end. See journal/bad-day-45-machines.md.
func (f *osFile) fillCache(offset, end, readaheadEnd int64) error {
	missing := f.findMissingPages(offset, readaheadEnd)
	// The kernel splits a read at every cached page, and evicts the pages of one photo at different times.
	if missing.count < countPages(missing.start, missing.end) {
		f.sendAdvice(missing.start, missing.end-missing.start, unix.FADV_DONTNEED)
	}
	for ; missing.count > 0 && missing.start < end; missing = f.findMissingPages(missing.start+pageSize, end) {
		// Without the advice, the kernel takes adjacent photos for a sequential scan, and reads far past them.
		// It shortens each advice to the device's largest request.
		for start, size := missing.start, max(end-missing.start, ioscheduler.MinJobOperationSize); start < readaheadEnd; start += size {
			f.sendAdvice(start, min(readaheadEnd-start, size), unix.FADV_WILLNEED)
		}
		// One byte waits for its whole operation. A page that is read here and again for the reply would
		// count as popular, and displace those that are.
		if _, err := f.File.ReadAt([]byte{0}, missing.start); err != nil {
			return err
		}
	}
	return nil
}
