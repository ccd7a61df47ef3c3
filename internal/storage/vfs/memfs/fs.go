// Package memfs is an in-memory vfs.FS for tests. It drops unsynced writes on a simulated power
// loss, injects errors and enforces a capacity.
package memfs

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// DefaultCapacity is the capacity of a new file system in bytes.
const DefaultCapacity = 1 << 40

// FS is an in-memory file system, safe for concurrent use.
type FS struct {
	hook atomic.Pointer[Hook]

	// mutex guards the fields below and every inode.
	mutex       sync.Mutex
	capacity    int64
	directories map[string]bool
	locks       map[string]bool
	files       map[string]*inode
	// syncedFiles holds the directory entries that survive a crash.
	syncedFiles map[string]*inode
	// The fields below survive a crash.
	hostName                         string
	hostFiles                        map[string][]byte
	mountPoints, recordedMountPoints map[string]bool
}

var _ vfs.FS = (*FS)(nil)

// New returns an empty file system.
func New() *FS {
	return &FS{
		capacity:    DefaultCapacity,
		directories: map[string]bool{"/": true, ".": true},
		locks:       map[string]bool{},
		files:       map[string]*inode{},
		syncedFiles: map[string]*inode{},

		hostFiles: map[string][]byte{}, mountPoints: map[string]bool{}, recordedMountPoints: map[string]bool{},
	}
}

// run calls the hook, and then action with the cleaned path under the lock.
func (f *FS) run(operation Operation, path string, action func(path string) error) (err error) {
	path = filepath.Clean(path)
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		err = (*hook)(operation, path)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = action(path)
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// runInDirectory is run for an operation that needs path to be a directory.
func (f *FS) runInDirectory(operation Operation, path string, action func(path string) error) error {
	return f.run(operation, path, func(path string) error {
		if !f.directories[path] {
			return syscall.ENOENT
		}
		return action(path)
	})
}

// Create implements vfs.FS.
func (f *FS) Create(path string) (opened vfs.File, err error) {
	err = f.run(Create, path, func(path string) error {
		if !f.directories[filepath.Dir(path)] {
			return syscall.ENOENT
		}
		if f.files[path] == nil {
			f.files[path] = &inode{}
		}
		f.files[path].apply(change{isTruncation: true})
		opened = &file{fs: f, path: path, inode: f.files[path]}
		return nil
	})
	return opened, err
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) { return f.openFile(Open, path) }

// OpenReadOnly implements vfs.FS. It counts as a Read, so a hook that makes the disk read-only lets it pass.
func (f *FS) OpenReadOnly(path string) (vfs.File, error) { return f.openFile(Read, path) }

func (f *FS) openFile(operation Operation, path string) (opened vfs.File, err error) {
	err = f.run(operation, path, func(path string) error {
		if f.files[path] == nil {
			return syscall.ENOENT
		}
		opened = &file{fs: f, path: path, inode: f.files[path]}
		return nil
	})
	return opened, err
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.run(Rename, oldPath, func(oldPath string) error {
		renamed := f.files[oldPath]
		if renamed == nil || !f.directories[filepath.Dir(newPath)] {
			return syscall.ENOENT
		}
		delete(f.files, oldPath)
		f.files[filepath.Clean(newPath)] = renamed
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.run(Remove, path, func(path string) error {
		if f.files[path] == nil {
			return syscall.ENOENT
		}
		delete(f.files, path)
		return nil
	})
}

// CreateDirectory implements vfs.FS.
func (f *FS) CreateDirectory(path string) error {
	return f.run(CreateDirectory, path, func(path string) error {
		for ; !f.directories[path]; path = filepath.Dir(path) {
			f.directories[path] = true
		}
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) (names []string, err error) {
	err = f.runInDirectory(ListDirectory, path, func(path string) error {
		for _, child := range slices.AppendSeq(slices.Collect(maps.Keys(f.files)), maps.Keys(f.directories)) {
			if child != path && filepath.Dir(child) == path {
				names = append(names, filepath.Base(child))
			}
		}
		slices.Sort(names)
		return nil
	})
	return names, err
}

// ListSymbolicLinks implements vfs.FS. An FS has none.
func (*FS) ListSymbolicLinks(string) ([]string, error) { return nil, nil }

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	return f.runInDirectory(SyncDirectory, path, func(path string) error {
		maps.DeleteFunc(f.syncedFiles, func(child string, _ *inode) bool { return filepath.Dir(child) == path })
		for child, contents := range f.files {
			if filepath.Dir(child) == path {
				f.syncedFiles[child] = contents
			}
		}
		return nil
	})
}

// LockDirectory implements vfs.FS.
func (f *FS) LockDirectory(path string) (lock io.Closer, err error) {
	err = f.runInDirectory(LockDirectory, path, func(path string) error {
		if f.locks[path] {
			return syscall.EWOULDBLOCK
		}
		f.locks[path] = true
		lock = directoryLock{fs: f, path: path}
		return nil
	})
	return lock, err
}

type directoryLock struct {
	fs   *FS
	path string
}

func (l directoryLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	delete(l.fs.locks, l.path)
	return nil
}

// GetUsage implements vfs.FS. All directories share one capacity.
func (f *FS) GetUsage(path string) (usage vfs.Usage, err error) {
	err = f.runInDirectory(GetUsage, path, func(string) error {
		usage = vfs.Usage{CapacityBytes: f.capacity, FreeBytes: f.countFreeBytes()}
		return nil
	})
	return usage, err
}

func (f *FS) countFreeBytes() int64 {
	freeBytes := f.capacity
	for _, stored := range f.files {
		freeBytes -= int64(len(stored.contents))
	}
	return max(freeBytes, 0)
}

// GetScheduler implements vfs.FS. Each call returns a new scheduler, which the files do not use.
func (*FS) GetScheduler(string) *ioscheduler.Scheduler { return ioscheduler.New() }
