package vfs

import (
	"context"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// MaxLoadSize bounds the time for which one read of a large photo occupies the device.
const MaxLoadSize = 2 << 20

// Section is a byte range of an open file. Reading it fails if the file is closed first.
type Section struct {
	File   File
	Offset int64
	Length int64
	// Class is the class in which Load waits for the disk.
	Class ioscheduler.Class
	// IsLoaded means that Load has just succeeded, so that a further call does nothing.
	IsLoaded bool
}

// GetDirectory returns the directory of a file of the operating system, and the empty string for any other or nil.
func GetDirectory(file File) string {
	if named, isNamed := file.(interface{ Name() string }); isNamed {
		return filepath.Dir(named.Name())
	}
	return ""
}

// loader is a File that has a page cache.
type loader interface {
	Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error
}

// Load returns once the first MaxLoadSize bytes of s are in the page cache. It fails as a read does, or as
// ioscheduler.Scheduler.Run does. A caller with a deadline calls it before it sends s.
func (s Section) Load(ctx context.Context) error {
	if file, hasCache := s.File.(loader); hasCache && !s.IsLoaded {
		return file.Load(ctx, s.Class, s.Offset, min(s.Length, MaxLoadSize))
	}
	return nil
}

// LoadAndRead is Read for a caller with a deadline.
func (s Section) LoadAndRead(ctx context.Context) (*buffer.Buffer, error) {
	if err := s.Load(ctx); err != nil {
		return nil, err
	}
	return s.Read()
}

// Read returns the bytes of s in a pooled buffer. A busy disk delays it, but never refuses it.
func (s Section) Read() (*buffer.Buffer, error) {
	contents := buffer.Get(int(s.Length))
	if _, err := s.File.ReadAt(contents.Bytes, s.Offset); err != nil {
		contents.Release()
		return nil, err
	}
	return contents, nil
}
