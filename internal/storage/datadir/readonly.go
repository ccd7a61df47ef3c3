package datadir

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// RunRead returns the result of read, also for a directory that is out of service. It is errcode.Unavailable if
// the directory is stalled, or if read takes StallTimeout. read may outlive it.
func RunRead[Value any](d *Directory, read func() (Value, error)) (value Value, err error) {
	type result struct {
		value Value
		err   error
	}
	results := make(chan result, 1)
	d.RunCheck(func() {
		value, err := read()
		results <- result{value, err}
	})
	select {
	case done := <-results:
		return done.value, done.err
	default:
		return value, errcode.Unavailable.Errorf("data directory %s does not respond", d.Path)
	}
}

// GetReadOnlyFS returns a file system whose Open serves the immutable files of d after it has left service.
// Such a file holds no descriptor between two calls, so the disk can be unmounted.
func (d *Directory) GetReadOnlyFS() vfs.FS { return readOnlyFS{d.set.FS, d} }

type readOnlyFS struct {
	vfs.FS
	directory *Directory
}

// Open leaves its errors to the first read.
func (fs readOnlyFS) Open(path string) (vfs.File, error) {
	return &readOnlyFile{directory: fs.directory, path: path}, nil
}

// readOnlyFile supports only ReadAt, Size, Load and Close.
type readOnlyFile struct {
	vfs.File
	directory *Directory
	path      string
}

func useReadOnlyFile[Value any](f *readOnlyFile, use func(vfs.File) (Value, error)) (Value, error) {
	return RunRead(f.directory, func() (value Value, err error) {
		file, err := f.directory.set.FS.OpenReadOnly(f.path)
		if err != nil {
			return value, err
		}
		defer file.Close()
		return use(file)
	})
}

// ReadAt times each part of a large range separately.
func (f *readOnlyFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) && err == nil {
		size, partOffset := min(len(destination)-count, vfs.MaxLoadSize), offset+int64(count)
		var part []byte
		part, err = useReadOnlyFile(f, func(file vfs.File) ([]byte, error) {
			part := make([]byte, size) // A read that outlives its caller must not change destination.
			length, err := file.ReadAt(part, partOffset)
			return part[:length], err
		})
		count += copy(destination[count:], part)
	}
	return count, err
}

func (f *readOnlyFile) Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	_, err := useReadOnlyFile(f, func(file vfs.File) (struct{}, error) {
		return struct{}{}, vfs.Section{File: file, Offset: offset, Length: length, Class: class}.Load(ctx)
	})
	return err
}

func (f *readOnlyFile) Size() (int64, error) { return useReadOnlyFile(f, vfs.File.Size) }

func (*readOnlyFile) Close() error { return nil }
