// Package vfs is the one interface to the disk, so that tests can drop unsynced writes and inject errors.
package vfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// TemporarySuffix ends the name of a file that is not installed yet and can be removed after a restart.
const TemporarySuffix = ".tmp"

// DirectAlignment divides the offset, the length and the address of I/O that bypasses the page cache.
const DirectAlignment = 4096

// AlignUp rounds size up to DirectAlignment. The Go allocator aligns a buffer of such a size too.
func AlignUp(size int) int { return (size + DirectAlignment - 1) &^ (DirectAlignment - 1) }

// FS is a file system. Create, Rename and Remove are durable only after SyncDirectory.
type FS interface {
	// Create creates or truncates a file and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenReadOnly also succeeds on a read-only file system.
	OpenReadOnly(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// CreateDirectory durably creates a directory and its missing parents.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	// ListSymbolicLinks is ListDirectory for the symbolic links alone.
	ListSymbolicLinks(path string) ([]string, error)
	SyncDirectory(path string) error
	// LockDirectory takes an exclusive lock, and fails at once if another owner holds it.
	LockDirectory(path string) (io.Closer, error)
	// IdentifyDirectory returns a value that changes if path comes to name another directory than a locked one.
	IdentifyDirectory(path string) (DirectoryIdentity, error)
	GetUsage(path string) (Usage, error)
	// GetScheduler returns the scheduler of the disk that holds path. Its files pass their device operations to it.
	GetScheduler(path string) *ioscheduler.Scheduler
	// GetMounts describes the mount points for path, which need not exist. It accesses no other file system.
	GetMounts(path string) (Mounts, error)
	// ListExpectedMountPoints returns those that the host has configured or recorded, whether or not they are mounted.
	// With an error, the list may be incomplete. It can wait for unrelated file systems, until ErrHostTimeout.
	ListExpectedMountPoints() ([]string, error)
	// RecordMountPoint durably adds mountPoint to that list. The record is kept by the host, not under mountPoint.
	RecordMountPoint(mountPoint string) error
	GetHostName() (string, error)
	// ReadHostFile and ReplaceHostFile are ReadFile and ReplaceFile in the state directory of the host.
	ReadHostFile(name string) ([]byte, error)
	ReplaceHostFile(name string, contents []byte) error
	// ListHostFiles is ListDirectory of that directory.
	ListHostFiles() ([]string, error)
}

// File is an open file, safe for concurrent use. A file of the operating system is also a syscall.Conn.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadDirectAt is ReadAt from the device. It leaves the page cache as it is if the file system supports that.
	// The caller schedules it.
	ReadDirectAt(destination []byte, offset int64) (int, error)
	// WriteDirectAt writes consecutive parts. It bypasses the page cache if the file system supports that, and offset and
	// each part have DirectAlignment. It still needs a Sync, and must not be concurrent with another write.
	WriteDirectAt(offset int64, parts ...[]byte) error
	// Sync makes the contents and the size durable. After an error, unsynced writes may be lost even
	// if a later Sync succeeds.
	Sync() error
	// Preallocate asks for contiguous space for a range, and leaves the size as it is. It guarantees nothing.
	Preallocate(offset, length int64)
	// WriteBack sends the contents before endOffset, or all if it is zero, to the device. It makes nothing
	// durable. A later Sync may not repeat its error.
	WriteBack(ctx context.Context, class ioscheduler.Class, endOffset int64) error
	// DropCache evicts the synced contents from the page cache, so that the next read uses the device.
	DropCache()
	Truncate(size int64) error
	Size() (int64, error)
}

// DirectReadFS is an FS whose Open returns files that read from the device.
type DirectReadFS struct{ FS }

// Open implements FS.
func (fs DirectReadFS) Open(path string) (File, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return directReadFile{file}, nil
}

type directReadFile struct{ File }

func (f directReadFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.ReadDirectAt(destination, offset)
}

// DirectoryIdentity is comparable.
type DirectoryIdentity struct{ Device, Inode uint64 }

// Usage is the space of a file system in bytes.
type Usage struct {
	CapacityBytes int64
	FreeBytes     int64
	// FileSystem identifies the file system among those of all machines, or is empty.
	FileSystem string
}

// ReadFile returns the contents of the file at path. If some blocks are unreadable, it returns their error together
// with the contents, in which they are zeros.
func ReadFile(fs FS, path string) (contents []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	contents = make([]byte, size)
	reader := &TolerantReader{File: file}
	_, err = io.ReadFull(io.NewSectionReader(reader, 0, size), contents)
	return contents, errors.Join(err, reader.Err)
}

// ReplaceFile durably replaces the file at path. A crash leaves the old or the new contents.
func ReplaceFile(fs FS, path string, contents []byte) (err error) {
	file, err := fs.Create(path + TemporarySuffix)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.WriteAt(contents, 0); err != nil {
		return err
	}
	return InstallFile(fs, file, path+TemporarySuffix, path)
}

// ErrUnsyncedRename means that a path names the new file, and that a power loss may restore the old one.
var ErrUnsyncedRename = errors.New("rename is not durable")

// InstallFile syncs file, renames it from temporaryPath to path in the same directory, and syncs
// the directory. The file stays open.
func InstallFile(fs FS, file File, temporaryPath, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	if err := fs.SyncDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsyncedRename, err)
	}
	return nil
}
