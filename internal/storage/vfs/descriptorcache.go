package vfs

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// EvictableFile is a File whose descriptor a cache may close between two calls. The next call opens its path again,
// so it is for a file that has no unsynced write and whose contents are verified by checksums.
type EvictableFile interface {
	File
	// Rename renames the file, and fails no concurrent call.
	Rename(newPath string) error
}

// NewEvictableFile takes ownership of opened, which is the file at path in fs. Each descriptor weighs 1 in descriptors.
func NewEvictableFile(descriptors *clockcache.Cache, fs FS, path string, opened File) EvictableFile {
	file := &evictableFile{descriptors: descriptors, fs: fs, name: path, path: path}
	file.cacheDescriptor(opened).release()
	if _, isConn := opened.(syscall.Conn); isConn {
		return evictableConn{file}
	}
	return file
}

type evictableFile struct {
	// current is nil after an eviction and after Close.
	current     atomic.Pointer[sharedDescriptor]
	entry       clockcache.Entry
	descriptors *clockcache.Cache
	fs          FS
	name        string
	isClosed    atomic.Bool

	// openMutex guards path, and is held while it is opened.
	openMutex sync.Mutex
	path      string
}

// sharedDescriptor is closed once neither the cache nor a call uses it.
type sharedDescriptor struct {
	File
	referenceCount atomic.Int64
}

func (d *sharedDescriptor) release() {
	if d.referenceCount.Add(-1) == 0 {
		_ = d.Close() // Every write was synced.
	}
}

// cacheDescriptor returns a reference for the caller.
func (f *evictableFile) cacheDescriptor(opened File) *sharedDescriptor {
	if file, hasRawReads := opened.(rawReader); hasRawReads {
		file.enableRawReads()
	}
	descriptor := &sharedDescriptor{File: opened}
	descriptor.referenceCount.Store(2)
	f.descriptors.Remove(&f.entry)
	f.current.Store(descriptor)
	f.descriptors.Add(&f.entry, 1, func() {
		if evicted := f.current.Swap(nil); evicted != nil {
			go evicted.release() // The close of a file on a hung disk may block.
		}
	})
	if f.isClosed.Load() {
		_ = f.Close() // A concurrent Close may have missed the descriptor.
	}
	return descriptor
}

// acquireCached returns nil if the file has no descriptor.
func (f *evictableFile) acquireCached() *sharedDescriptor {
	for descriptor := f.current.Load(); descriptor != nil; descriptor = f.current.Load() {
		if count := descriptor.referenceCount.Load(); count > 0 && descriptor.referenceCount.CompareAndSwap(count, count+1) {
			return descriptor
		}
	}
	return nil
}

// acquireDescriptor returns a descriptor that the caller must release. Unless isUse is set, it leaves the cache as it is.
func (f *evictableFile) acquireDescriptor(isUse bool) (*sharedDescriptor, error) {
	if descriptor := f.acquireCached(); descriptor != nil {
		if isUse {
			f.entry.MarkUsed()
		}
		return descriptor, nil
	}
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	if descriptor := f.acquireCached(); descriptor != nil {
		return descriptor, nil
	}
	if f.isClosed.Load() {
		return nil, &os.PathError{Op: "open", Path: f.path, Err: os.ErrClosed}
	}
	opened, err := f.fs.Open(f.path)
	if err != nil {
		return nil, err
	}
	if isUse {
		return f.cacheDescriptor(opened), nil
	}
	uncached := &sharedDescriptor{File: opened}
	uncached.referenceCount.Store(1)
	return uncached, nil
}

func (f *evictableFile) useFile(use func(File) error) error {
	descriptor, err := f.acquireDescriptor(true)
	if err != nil {
		return err
	}
	defer descriptor.release()
	return use(descriptor.File)
}

// Name returns the first path, as os.File.Name does.
func (f *evictableFile) Name() string { return f.name }

func (f *evictableFile) Rename(newPath string) error {
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	err := f.fs.Rename(f.path, newPath)
	if err == nil {
		f.path = newPath
	}
	return err
}

// Close does not wait for the calls in progress.
func (f *evictableFile) Close() error {
	f.isClosed.Store(true)
	f.descriptors.Remove(&f.entry)
	if descriptor := f.current.Swap(nil); descriptor != nil {
		descriptor.release()
	}
	return nil
}

// Size does not count as a use, because the periodic checks call it on every file.
func (f *evictableFile) Size() (int64, error) {
	descriptor, err := f.acquireDescriptor(false)
	if err != nil {
		return 0, err
	}
	defer descriptor.release()
	return descriptor.Size()
}

func (f *evictableFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.useFile(func(file File) (err error) {
		count, err = file.ReadAt(destination, offset)
		return err
	})
	return count, err
}

func (f *evictableFile) ReadDirectAt(destination []byte, offset int64) (count int, err error) {
	err = f.useFile(func(file File) (err error) {
		count, err = file.ReadDirectAt(destination, offset)
		return err
	})
	return count, err
}

func (f *evictableFile) Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	return f.useFile(func(file File) error {
		if cached, hasCache := file.(loader); hasCache {
			return cached.Load(ctx, class, offset, length)
		}
		return nil
	})
}

// rawReader is a file of the operating system.
type rawReader interface {
	enableRawReads()
	isResident(offset, length int64) bool
}

func (f *evictableFile) isResident(offset, length int64) bool {
	descriptor := f.acquireCached()
	if descriptor == nil {
		return false
	}
	defer descriptor.release()
	file, hasRawReads := descriptor.File.(rawReader)
	return hasRawReads && file.isResident(offset, length)
}

func (f *evictableFile) Truncate(size int64) error {
	return f.useFile(func(file File) error { return file.Truncate(size) })
}

func (f *evictableFile) Sync() error { return f.useFile(File.Sync) }

// DropCache leaves an error to the read that follows.
func (f *evictableFile) DropCache() {
	_ = f.useFile(func(file File) error {
		file.DropCache()
		return nil
	})
}

// An eviction between a write and its sync could hide an error of the write, so the contents cannot be changed.

func (*evictableFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func (*evictableFile) WriteDirectAt(int64, ...[]byte) error { return errors.ErrUnsupported }

func (*evictableFile) WriteBack(context.Context, ioscheduler.Class, int64) error {
	return errors.ErrUnsupported
}

func (*evictableFile) Preallocate(_, _ int64) {}

// evictableConn is an evictableFile of the operating system, and its own syscall.RawConn.
type evictableConn struct{ *evictableFile }

func (c evictableConn) SyscallConn() (syscall.RawConn, error) { return c, nil }

func (c evictableConn) Control(call func(descriptor uintptr)) error {
	return c.useFile(func(file File) error {
		raw, err := file.(syscall.Conn).SyscallConn()
		if err != nil {
			return err
		}
		return raw.Control(call)
	})
}

func (evictableConn) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (evictableConn) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
