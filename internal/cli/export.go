package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	// temporaryDirectoryName is the subdirectory of an output directory that holds incomplete files.
	temporaryDirectoryName = ".partial"
	// maxPendingSyncCount files wait for their sync beside the downloads, so that they share it.
	maxPendingSyncCount = 2048
)

// exporter is one run of "get --output-directory".
type exporter struct {
	getPhoto       func(context.Context, client.ID) (*client.Photo, error)
	output         *printer
	directoryPath  string
	ignoresMissing bool
	// transferSlots bounds the photos in memory.
	transferSlots *semaphore.Weighted
	syncs         *syncGroup
}

// syncGroup lets concurrent callers share one sync of the file system of directory.
type syncGroup struct {
	directory *os.File
	// startCount is raised with mutex held, which is released only when that sync has ended.
	startCount atomic.Int64
	mutex      sync.Mutex
	// err is the first failure. The kernel reports each one only once.
	err error
}

// syncWrites returns once a sync that started after the call has ended.
func (g *syncGroup) syncWrites() error {
	earlierCount := g.startCount.Load()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err == nil && g.startCount.CompareAndSwap(earlierCount, earlierCount+1) {
		g.err = unix.Syncfs(int(g.directory.Fd()))
	}
	return g.err
}

// exportResult is the JSON form of an exported photo.
type exportResult struct {
	ID   client.ID `json:"id"`
	Path string    `json:"path"`
	// IsResumed is set if the file had the right content already.
	IsResumed bool `json:"resumed,omitempty"`
}

func (e *exporter) getTemporaryPath() string {
	return filepath.Join(e.directoryPath, temporaryDirectoryName)
}

func (e *exporter) exportPhotos(ctx context.Context, input idInput, concurrency int) error {
	// The file names authorize reads, so a new directory is private.
	if err := os.MkdirAll(e.directoryPath, 0o700); err != nil {
		return err
	}
	directory, err := os.Open(e.directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	// Several runs may share the directory. The last one to end removes the temporary files of killed runs.
	if err := errors.Join(unix.Flock(int(directory.Fd()), unix.LOCK_SH), os.MkdirAll(e.getTemporaryPath(), 0o700)); err != nil {
		return fmt.Errorf("prepare %s: %w", quoteIfNeeded(e.directoryPath), err)
	}
	e.transferSlots, e.syncs = semaphore.NewWeighted(int64(concurrency)), &syncGroup{directory: directory}
	batch := startBatch(ctx, e.output, "get", concurrency+maxPendingSyncCount)
	batch.readIDs(input, func(item string, id client.ID) {
		if e.transferSlots.Acquire(batch.stopContext, 1) == nil {
			batch.runItem(item, func(ctx context.Context) error { return e.exportPhoto(ctx, id) })
		}
	})
	err = batch.waitForItems()
	if unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		err = errors.Join(err, os.RemoveAll(e.getTemporaryPath()))
	}
	return errors.Join(err, directory.Sync())
}

// exportPhoto releases the transfer slot that its caller has acquired.
func (e *exporter) exportPhoto(ctx context.Context, id client.ID) error {
	path := filepath.Join(e.directoryPath, id.String())
	temporaryPath, err := e.downloadIfNeeded(ctx, id, path)
	e.transferSlots.Release(1)
	if err == nil && temporaryPath != "" {
		if err = e.syncs.syncWrites(); err == nil {
			err = unix.Rename(temporaryPath, path)
		}
	}
	switch {
	case errors.Is(err, client.ErrNotFound) && e.ignoresMissing:
		return nil
	case err != nil:
		// The path holds the ID.
		return stripPath(err)
	}
	return e.output.printResult(exportResult{ID: id, Path: path, IsResumed: temporaryPath == ""}, formatManifestLine(id, path))
}

// downloadIfNeeded returns the unsynced replacement of path, or "" if path has the checksum in id.
func (e *exporter) downloadIfNeeded(ctx context.Context, id client.ID, path string) (temporaryPath string, err error) {
	fields, err := photoid.Parse(id.String())
	if err != nil || hasChecksum(path, fields.Checksum) {
		return "", err
	}
	photo, err := e.getPhoto(ctx, id)
	if err != nil {
		return "", err
	}
	defer photo.Release()
	temporaryPath = filepath.Join(e.getTemporaryPath(), rand.Text())
	return temporaryPath, os.WriteFile(temporaryPath, photo.Content, 0o666)
}
