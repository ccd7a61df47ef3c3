package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"time"
)

const (
	fileMode      = 0o640
	directoryMode = 0o750
	// A write sleeps after each chunk. A lightly loaded server has one processor, which polls its sockets only when it
	// is idle, so one write of a whole segment delayed reads by 10 ms. See journal/backup.md.
	writeSize     = 256 << 10
	writeInterval = time.Millisecond
	// A network file system transfers a write only with the sync. So a write syncs after each minSyncSize bytes, and reports
	// them as progress, unless the last sync has taken less than fastSyncDuration.
	minSyncSize, maxSyncSize = 1 << 20, 8 << 20
	fastSyncDuration         = time.Second
)

// Directory is the absolute path of a Location in a file system that has hard links.
type Directory string

func (d Directory) String() string { return (&url.URL{Scheme: "file", Path: string(d)}).String() }

// Prepare creates no parent, because a missing one may be a file system that is not mounted.
func (d Directory) Prepare(context.Context) error {
	if err := os.Mkdir(string(d), directoryMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Open resolves the path once. After an unmount, the store therefore writes nothing under the mount point.
func (d Directory) Open(context.Context) (Store, error) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return nil, err
	}
	return directoryStore{root}, nil
}

type directoryStore struct{ root *os.Root }

func (s directoryStore) Close() error { return s.root.Close() }

func (s directoryStore) Create(ctx context.Context, name string, contents []byte) error {
	if err := errors.Join(ctx.Err(), s.createDirectory(path.Dir(name))); err != nil {
		return err
	}
	temporaryName := name + "." + rand.Text() + ".tmp"
	file, err := s.root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	if err = errors.Join(writeAndSync(ctx, file, contents), file.Close(), ctx.Err()); err == nil {
		// Unlike a rename, a link fails if the name is in use, on NFS too.
		err = s.root.Link(temporaryName, name)
	}
	return errors.Join(err, s.Remove(ctx, temporaryName))
}

func writeAndSync(ctx context.Context, file *os.File, contents []byte) error {
	for syncSize := minSyncSize; ; {
		part, startTime := contents[:min(syncSize, len(contents))], time.Now()
		if err := errors.Join(writeInChunks(file, part), file.Sync(), ctx.Err()); err != nil {
			return err
		}
		RecordProgress(ctx, len(part))
		if contents, syncSize = contents[len(part):], minSyncSize; len(contents) == 0 {
			return nil
		}
		if time.Since(startTime) < fastSyncDuration {
			syncSize = maxSyncSize
		}
	}
}

func writeInChunks(file *os.File, contents []byte) error {
	for chunk := range slices.Chunk(contents, writeSize) {
		if _, err := file.Write(chunk); err != nil {
			return err
		}
		time.Sleep(writeInterval)
	}
	return nil
}

func (s directoryStore) createDirectory(name string) error {
	if _, err := s.root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.createDirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := s.root.Mkdir(name, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.syncParent(name)
}

func (s directoryStore) syncParent(name string) error {
	parent, err := s.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (s directoryStore) Read(ctx context.Context, name string) ([]byte, error) {
	file, err := s.root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	return contents, readInChunks(ctx, file, 0, contents)
}

func (s directoryStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	file, err := s.root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return readInChunks(ctx, file, offset, destination)
}

func readInChunks(ctx context.Context, file *os.File, offset int64, destination []byte) error {
	for chunk := range slices.Chunk(destination, minSyncSize) {
		if _, err := file.ReadAt(chunk, offset); errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", file.Name(), io.ErrUnexpectedEOF)
		} else if err != nil {
			return err
		}
		RecordProgress(ctx, len(chunk))
		offset += int64(len(chunk))
	}
	return nil
}

func (s directoryStore) List(_ context.Context, directory string) ([]string, error) {
	file, err := s.root.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// Remove syncs the directory, so that deleted photos do not return after a power loss.
func (s directoryStore) Remove(ctx context.Context, name string) error {
	if err := s.root.Remove(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	RecordProgress(ctx, 0)
	return s.syncParent(name)
}
