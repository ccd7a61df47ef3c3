package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// temporaryDirectoryName is the subdirectory of an output directory that holds incomplete files.
const temporaryDirectoryName = ".partial"

// exporter is one run of "get --output-directory".
type exporter struct {
	getPhoto       func(context.Context, client.ID) (*client.Photo, error)
	output         *printer
	directoryPath  string
	ignoresMissing bool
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
	batch := startBatch(ctx, e.output, "get", concurrency)
	batch.readIDs(input, func(item string, id client.ID) {
		batch.runItem(item, func(ctx context.Context) error { return e.exportPhoto(ctx, id) })
	})
	err = batch.waitForItems()
	if unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		err = errors.Join(err, os.RemoveAll(e.getTemporaryPath()))
	}
	return errors.Join(err, directory.Sync())
}

// exportPhoto keeps an existing file only if it has the checksum in id.
func (e *exporter) exportPhoto(ctx context.Context, id client.ID) error {
	fields, err := photoid.Parse(id.String())
	if err != nil {
		return err
	}
	result := exportResult{ID: id, Path: filepath.Join(e.directoryPath, id.String())}
	if result.IsResumed = hasChecksum(result.Path, fields.Checksum); !result.IsResumed {
		photo, err := e.getPhoto(ctx, id)
		if errors.Is(err, client.ErrNotFound) && e.ignoresMissing {
			return nil
		} else if err != nil {
			return err
		}
		defer photo.Release()
		if err := renameio.WriteFile(result.Path, photo.Content, 0o666, renameio.WithTempDir(e.getTemporaryPath())); err != nil {
			return fmt.Errorf("write to %s: %w", quoteIfNeeded(e.directoryPath), stripPath(err))
		}
	}
	return e.output.printResult(result, formatManifestLine(id, result.Path))
}
