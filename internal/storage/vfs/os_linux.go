package vfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// Files hold photo cookies, so only their owner may read them.
const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// OS is the file system of the operating system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDWR) }

func (osFS) OpenReadOnly(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &osFile{File: file, scheduler: getScheduler(file.Stat()), jobLoad: semaphore.NewWeighted(1)}, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (fs osFS) CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := fs.CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (osFS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (osFS) ListSymbolicLinks(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Type() == os.ModeSymlink {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (osFS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s is locked by another process: %w", path, err), directory.Close())
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly, because a child process shares the descriptor between its fork and its exec.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

func (osFS) IdentifyDirectory(path string) (DirectoryIdentity, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return DirectoryIdentity{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return DirectoryIdentity{Device: stat.Dev, Inode: stat.Ino}, nil
}

func (osFS) GetUsage(path string) (Usage, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return Usage{}, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return Usage{CapacityBytes: int64(stat.Blocks) * stat.Frsize, FreeBytes: int64(stat.Bavail) * stat.Frsize, FileSystem: identifyFileSystem(path)}, nil
}

var readKernelBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// identifyFileSystem joins the kernel's boot ID and the device number. Containers on one machine share both,
// whereas the UUID of a file system is also equal on the machines that were cloned from one image.
func identifyFileSystem(path string) string {
	var stat unix.Stat_t
	bootID, err := readKernelBootID()
	if err != nil || unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d:%d", bytes.TrimSpace(bootID), unix.Major(stat.Dev), unix.Minor(stat.Dev))
}

type osFile struct {
	*os.File
	scheduler *ioscheduler.Scheduler
	// loadCount is the number of calls of Load that are waiting for the device.
	loadCount atomic.Int32
	// allowsRawReads is set by enableRawReads.
	allowsRawReads atomic.Bool
	// mapping covers the file from the first call of isResident. It is only an argument of mincore, and no access is allowed.
	mapping     []byte
	mappingOnce sync.Once
	// jobLoad is held by the one step of a job that loads a range.
	jobLoad *semaphore.Weighted
}

// callDirect opens a second descriptor, because O_DIRECT on the first would apply to concurrent reads.
// unix.EINVAL means that nothing was transferred, and that the first descriptor may work.
func (f *osFile) callDirect(operation string, call func(int, [][]byte, int64) (int, error), offset int64, parts ...[]byte) (count int, err error) {
	err = f.callWithDescriptor(operation, func(descriptor int) error {
		direct, err := unix.Open("/proc/self/fd/"+strconv.Itoa(descriptor), unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err != nil {
			return unix.EINVAL
		}
		defer unix.Close(direct)
		count, err = call(direct, parts, offset)
		return err
	})
	return max(count, 0), err
}

func (f *osFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	prefixSize := offset % DirectAlignment
	blocks := buffer.Get(AlignUp(int(prefixSize) + len(destination)))
	defer blocks.Release()
	count, err := f.callDirect("pread", unix.Preadv, offset-prefixSize, blocks.Bytes)
	if errors.Is(err, unix.EINVAL) {
		f.DropCache()
		return f.File.ReadAt(destination, offset)
	}
	if err != nil {
		return 0, err
	}
	return bytes.NewReader(blocks.Bytes[:count]).ReadAt(destination, prefixSize)
}

func (f *osFile) WriteDirectAt(offset int64, parts ...[]byte) error {
	var writtenCount int
	err := f.scheduler.Run(context.Background(), ioscheduler.Required, func() (err error) {
		writtenCount, err = f.callDirect("pwrite", unix.Pwritev, offset, parts...)
		return err
	})
	if err != nil && !errors.Is(err, unix.EINVAL) {
		return err
	}
	for _, part := range parts {
		skippedCount := min(writtenCount, len(part))
		if _, err := f.WriteAt(part[skippedCount:], offset+int64(skippedCount)); err != nil {
			return err
		}
		writtenCount, offset = writtenCount-skippedCount, offset+int64(len(part))
	}
	return nil
}

func (f *osFile) Preallocate(offset, length int64) {
	// The writes that follow report a full disk.
	_ = f.callWithDescriptor("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// callWithDescriptor keeps the descriptor open during call, so a concurrent Close cannot recycle it.
func (f *osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = raw.Control(func(descriptor uintptr) {
		for callErr = unix.EINTR; errors.Is(callErr, unix.EINTR); {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return &os.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}
