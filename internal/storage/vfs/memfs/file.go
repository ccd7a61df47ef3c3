package memfs

import (
	"context"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

type inode struct {
	contents []byte
	// Applying unsyncedChanges to syncedContents yields contents, unless a Sync has failed.
	syncedContents  []byte
	unsyncedChanges []change
	badBlockOffsets []int64
}

// change writes data at offset, or truncates the file to offset.
type change struct {
	offset       int64
	data         []byte
	isTruncation bool
}

func (c change) applyTo(contents []byte) []byte {
	end := int(c.offset) + len(c.data)
	contents = append(contents, make([]byte, max(end-len(contents), 0))...)
	if c.isTruncation {
		return contents[:end]
	}
	copy(contents[c.offset:], c.data)
	return contents
}

func (i *inode) apply(next change) {
	i.contents = next.applyTo(i.contents)
	i.unsyncedChanges = append(i.unsyncedChanges, next)
}

type file struct {
	fs       *FS
	path     string
	inode    *inode
	isClosed bool
}

func (f *file) run(operation Operation, action func() error) error {
	return f.fs.run(operation, f.path, func(string) error {
		if f.isClosed {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *file) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.run(Read, func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		count = copy(destination, f.inode.contents[min(offset, int64(len(f.inode.contents))):])
		if f.inode.hasBadBlock(offset, count) {
			clear(destination)
			count = 0
			return syscall.EIO
		}
		return nil
	})
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

// WriteAt writes the prefix of data that fits the capacity, as the operating system does.
func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.run(Write, func() error {
		if f.inode.repairBlocks(offset, len(data)); f.inode.hasBadBlock(offset, len(data)) {
			return syscall.EIO
		}
		maxSize := int64(len(f.inode.contents)) + f.fs.countFreeBytes()
		count = int(max(min(int64(len(data)), maxSize-offset), 0))
		if count > 0 {
			f.inode.apply(change{offset: offset, data: slices.Clone(data[:count])})
		}
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *file) ReadDirectAt(destination []byte, offset int64) (int, error) {
	if err := f.dropCache(); err != nil {
		return 0, err
	}
	return f.ReadAt(destination, offset)
}

func (f *file) WriteDirectAt(offset int64, parts ...[]byte) error {
	_, err := f.WriteAt(slices.Concat(parts...), offset)
	return err
}

// Sync discards the unsynced changes when it fails, as Linux marks the pages clean: they stay
// readable, but no later Sync makes them durable.
func (f *file) Sync() error {
	err := f.run(Sync, func() error {
		for _, unsynced := range f.inode.unsyncedChanges {
			f.inode.syncedContents = unsynced.applyTo(f.inode.syncedContents)
		}
		f.inode.unsyncedChanges = nil
		return nil
	})
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err != nil && !f.isClosed {
		f.inode.unsyncedChanges = nil
	}
	return err
}

func (f *file) Preallocate(_, _ int64) {}

func (f *file) WriteBack(context.Context, ioscheduler.Class, int64) error { return nil }

func (f *file) DropCache() { _ = f.dropCache() }

func (f *file) dropCache() error { return f.run(DropCache, func() error { return nil }) }

func (f *file) Truncate(size int64) error {
	return f.run(Truncate, func() error {
		// Like ext4 and XFS, an extension reads a partial last block to zero its end.
		if oldSize := int64(len(f.inode.contents)); size > oldSize && oldSize%vfs.DirectAlignment != 0 && f.inode.hasBadBlock(oldSize-1, 1) {
			return syscall.EIO
		}
		f.inode.apply(change{offset: size, isTruncation: true})
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.run(GetSize, func() error {
		size = int64(len(f.inode.contents))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	f.isClosed = true
	return nil
}
