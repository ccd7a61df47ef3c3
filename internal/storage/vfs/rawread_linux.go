package vfs

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// An ordinary system call wakes the runtime's monitor thread, which costs a quarter of a read from the page cache. A raw
// one does not, but stops the whole process if it waits for a hung disk. So it needs a file that is no longer written,
// and pages that the kernel has just reported as complete. See journal/raw-file-calls.md.

const (
	// maxRawSize bounds the bytes of one raw system call, which the scheduler cannot preempt.
	maxRawSize = 1 << 20
	// maxCheckAge bounds the time in which the kernel may have evicted a page that it has reported as resident.
	maxCheckAge = time.Millisecond
	// maxMappedSize bounds the address space of all mappings, to a quarter of the least that Linux gives a 64-bit process.
	// A server with more data reads mostly from its disks, where a raw call gains little.
	maxMappedSize = 128 << 30
	minPageSize   = 4096
)

var mappedSize = semaphore.NewWeighted(maxMappedSize)

// enableRawReads is for a file that is no longer written, because a reader on XFS waits for the lock of a writer.
func (f *osFile) enableRawReads() {
	// An error leaves the ordinary calls.
	_ = f.callWithDescriptor("fcntl", func(descriptor int) error {
		// Other file systems may wait for a server or a lock, even for a cached page or the size.
		var status unix.Statfs_t
		if err := unix.Fstatfs(descriptor, &status); err != nil || status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC {
			return err
		}
		// The update of an access time waits for the file system's journal.
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_NOATIME)
		f.allowsRawReads.Store(err == nil)
		return err
	})
}

// Truncate marks a file after an error of its disk, so it may hang with the lock that readers need.
func (f *osFile) Truncate(size int64) error {
	f.allowsRawReads.Store(false)
	return f.File.Truncate(size)
}

// isResident reports whether a raw call may read a range of at most maxRawSize bytes. It must not overlap Close.
// cachestat cannot tell: it counts a page whose read has failed or is in progress, and any process may have started one.
func (f *osFile) isResident(offset, length int64) bool {
	if !f.allowsRawReads.Load() {
		return false
	}
	f.mappingOnce.Do(f.createMapping)
	start, end := offset-offset%pageSize, offset+length
	if length == 0 || end > int64(len(f.mapping)) {
		return false
	}
	var states [maxRawSize/minPageSize + 1]byte
	_, _, errno := syscall.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&f.mapping[start])), uintptr(end-start), uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(states[:countPages(start, end)], func(state byte) bool { return state&1 == 0 })
}

// createMapping leaves f.mapping nil after an error, or beyond maxMappedSize.
func (f *osFile) createMapping() {
	size, err := f.Size()
	if err != nil || !mappedSize.TryAcquire(size) {
		return
	}
	if f.callWithDescriptor("mmap", func(descriptor int) (err error) {
		f.mapping, err = unix.Mmap(descriptor, 0, int(size), unix.PROT_NONE, unix.MAP_SHARED)
		return err
	}) != nil {
		mappedSize.Release(size)
	}
}

// Close also removes the mapping, which would keep the blocks of a removed file allocated.
func (f *osFile) Close() error {
	err := f.File.Close()
	if f.mapping == nil || errors.Is(err, os.ErrClosed) {
		return err
	}
	defer mappedSize.Release(int64(len(f.mapping)))
	return errors.Join(err, unix.Munmap(f.mapping))
}

// tryRawRead reports whether it has filled destination. RWF_NOWAIT does not wait for a page that is being read, but
// would start the read of a missing one, so isCached must precede it.
func (f *osFile) tryRawRead(destination []byte, offset int64) (isFilled bool) {
	if !f.allowsRawReads.Load() || len(destination) > maxRawSize {
		return false
	}
	_ = f.callWithDescriptor("preadv2", func(descriptor int) error {
		vector := unix.Iovec{Base: unsafe.SliceData(destination)}
		vector.SetLen(len(destination))
		count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
		isFilled = errno == 0 && int(count) == len(destination)
		return nil
	})
	return isFilled
}

// SectionSender sends a section with sendfile, and by raw system calls where they cannot wait for the disk.
type SectionSender struct {
	// Section is the part that is unsent.
	Section
	// Descriptor is that of Section.File, and is kept open by the caller.
	Descriptor int
	// The bytes up to checkedEnd were all resident at checkTime, or not all.
	checkedEnd int64
	checkTime  time.Time
	isResident bool
}

// checkResidency reports whether the unsent bytes up to s.checkedEnd can be sent by a raw call.
func (s *SectionSender) checkResidency() bool {
	if s.Offset >= s.checkedEnd || time.Since(s.checkTime) > maxCheckAge {
		s.checkedEnd, s.checkTime = s.Offset+min(s.Length, maxRawSize), time.Now()
		file, hasRawReads := s.File.(interface {
			isResident(offset, length int64) bool
		})
		s.isResident = hasRawReads && file.isResident(s.Offset, s.checkedEnd-s.Offset)
	}
	return s.isResident
}

// GetFileSize returns the current size of the file.
func (s *SectionSender) GetFileSize() (int64, error) {
	if s.checkResidency() {
		// No read of the file uses its position.
		size, _, errno := syscall.RawSyscall(unix.SYS_LSEEK, uintptr(s.Descriptor), 0, unix.SEEK_END)
		return int64(size), convertErrno(errno)
	}
	var status unix.Stat_t
	err := unix.Fstat(s.Descriptor, &status)
	return status.Size, err
}

// Send sends a prefix of the section to a non-blocking socket, and removes it from the section. It passes an
// explicit offset, so the file position that all readers share is not used.
func (s *SectionSender) Send(socketDescriptor int) (count int, err error) {
	if s.checkResidency() {
		sent, _, errno := syscall.RawSyscall6(unix.SYS_SENDFILE, uintptr(socketDescriptor), uintptr(s.Descriptor), uintptr(unsafe.Pointer(&s.Offset)), uintptr(s.checkedEnd-s.Offset), 0, 0)
		count, err = int(sent), convertErrno(errno)
	} else {
		count, err = unix.Sendfile(socketDescriptor, s.Descriptor, &s.Offset, int(s.Length))
	}
	if err != nil {
		return 0, err
	}
	s.Length -= int64(count)
	return count, nil
}

func convertErrno(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}
