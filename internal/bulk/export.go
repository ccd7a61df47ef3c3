package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
)

const (
	// temporaryDirectoryName is the subdirectory of an output directory that holds incomplete files.
	temporaryDirectoryName = ".partial"
	// maxPendingSyncCount files wait for their sync beside the downloads, so that they share it.
	maxPendingSyncCount = 2048
)

// exporter is one run of ExportPhotos.
type exporter struct {
	store          Store
	directoryPath  string
	ignoresMissing bool
	batch          *Batch
}

// pendingFile is a download that gets its name after the next sync.
type pendingFile struct {
	item, temporaryPath string
	result              exportResult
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

// ExportPhotos writes each photo of input that directoryPath lacks to a file that is named by its ID.
// With ignoresMissing, a photo that is not found is no failure.
func ExportPhotos(ctx context.Context, config Config, input IDInput, directoryPath string, ignoresMissing bool) error {
	e := &exporter{store: config.Store, directoryPath: directoryPath, ignoresMissing: ignoresMissing}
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
		return fmt.Errorf("prepare %s: %w", tsv.QuoteIfNeeded(e.directoryPath), err)
	}
	e.batch = StartBatch(ctx, config, "get")
	pendingFiles := make(chan pendingFile, maxPendingSyncCount)
	var commits sync.WaitGroup
	commits.Go(func() { e.commitFiles(directory, pendingFiles) })
	e.batch.readIDs(input, func(item string, id client.ID) {
		e.batch.runWork(1, func(ctx context.Context) {
			result := exportResult{ID: id, Path: filepath.Join(e.directoryPath, id.String())}
			if temporaryPath, err := e.downloadIfNeeded(ctx, id, result.Path); err == nil && temporaryPath != "" {
				pendingFiles <- pendingFile{item, temporaryPath, result}
			} else {
				result.IsResumed = true
				e.recordResult(item, result, err)
			}
		})
	})
	_ = e.batch.workers.Wait() // No worker returns an error.
	close(pendingFiles)
	commits.Wait()
	err = e.batch.WaitForItems()
	if unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		err = errors.Join(err, os.RemoveAll(e.getTemporaryPath()))
	}
	return errors.Join(err, directory.Sync())
}

// commitFiles syncs all waiting files at once, and renames them one by one: concurrent renames would only spin on
// the lock of directory.
func (e *exporter) commitFiles(directory *os.File, pendingFiles <-chan pendingFile) {
	// The kernel reports each failure only once, so the first one applies to all later files.
	var syncErr error
	for first := range pendingFiles {
		files := []pendingFile{first}
		for range len(pendingFiles) {
			files = append(files, <-pendingFiles)
		}
		if syncErr == nil {
			syncErr = unix.Syncfs(int(directory.Fd()))
		}
		for _, file := range files {
			err := syncErr
			if err == nil {
				err = unix.Rename(file.temporaryPath, file.result.Path)
			}
			e.recordResult(file.item, file.result, err)
		}
	}
}

func (e *exporter) recordResult(item string, result exportResult, err error) {
	switch {
	case err == nil:
		err = e.batch.output.PrintResult(result, manifest.FormatLine(result.ID, result.Path))
	case errors.Is(err, client.ErrNotFound) && e.ignoresMissing:
		err = nil
	default:
		err = StripPath(err) // The path holds the ID.
	}
	e.batch.recordResult(item, err)
}

// downloadIfNeeded returns the unsynced replacement of path, or "" if path has the checksum in id.
func (e *exporter) downloadIfNeeded(ctx context.Context, id client.ID, path string) (temporaryPath string, err error) {
	if manifest.HasChecksum(path, manifest.GetChecksum(id)) {
		return "", nil
	}
	photo, err := requestPhoto(ctx, e.batch, id, e.store.Get)
	if err != nil {
		return "", err
	}
	defer photo.Release()
	temporaryPath = filepath.Join(e.getTemporaryPath(), rand.Text())
	return temporaryPath, os.WriteFile(temporaryPath, photo.Content, 0o666)
}
