// Package reconcile compares the photos of a store with the IDs in an application's database, in bounded memory.
package reconcile

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// The result files have one ID per line.
const (
	OrphansName = "orphans.txt"
	MissingName = "missing.txt"
)

// The sets in which an ID was seen.
const (
	inFirstExport byte = 1 << iota
	inListing
	inSecondExport
	// inLongerWord is of the second export, where an escape such as \n or %2F may adjoin an ID. Any long word can look like
	// one, so this only keeps a photo from counting as an orphan.
	inLongerWord
)

// Config describes one run.
type Config struct {
	// OutputDirectory also holds the temporary files, which have 21 bytes for each ID of the listing and of the two exports,
	// at most 42 for each other long word of the second export, and 420 for each orphan.
	OutputDirectory string
	// Grace separates the listing from the second export, so that no upload in flight is taken for an orphan.
	Grace time.Duration
	// ExportDatabase writes any text with every ID in use.
	ExportDatabase func(context.Context, io.Writer) error
	// ListPhotos fails unless it has visited every live photo. It calls visit from one goroutine at a time.
	ListPhotos func(ctx context.Context, visit func(photoid.ID) error) error
}

// Result counts distinct IDs.
type Result struct {
	// MatchedCount counts the listed photos that either export has, and OrphanCount the others.
	MatchedCount int64 `json:"matched_count"`
	OrphanCount  int64 `json:"orphan_count"`
	// MissingCount counts the IDs that both exports have, and the listing lacks.
	MissingCount int64 `json:"missing_count"`
}

// Run removes the result files of an earlier run first, and creates its own only if it succeeds.
func Run(ctx context.Context, config Config) (Result, error) {
	lock, err := prepareOutputDirectory(config.OutputDirectory)
	if err != nil {
		return Result{}, err
	}
	defer lock.Close()
	sets := newPartitions(config.OutputDirectory)
	defer sets.closeFiles()
	if err := addExport(ctx, config, sets, inFirstExport, nil, nil); err != nil {
		return Result{}, err
	}
	isListed := map[clustermap.VolumeID]bool{}
	err = config.ListPhotos(ctx, func(id photoid.ID) error {
		isListed[id.Volume] = true
		return sets.addID(id, inListing)
	})
	if err != nil {
		return Result{}, fmt.Errorf("list the photos: %w", err)
	}
	if !wait.Sleep(ctx, config.Grace) {
		return Result{}, context.Cause(ctx)
	}
	fragments := &fragmentIndex{newPartitions(config.OutputDirectory)}
	defer fragments.closeFiles()
	if err := addExport(ctx, config, sets, inSecondExport, isListed, fragments); err != nil {
		return Result{}, err
	}
	return writeResults(ctx, config.OutputDirectory, sets, fragments)
}

// prepareOutputDirectory removes the results of an earlier run, and returns the lock of the directory.
func prepareOutputDirectory(path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.OS.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{OrphansName, MissingName} {
		if err := os.Remove(filepath.Join(path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

// addExport records the IDs in longer words only for the volumes in isListed, and then adds the other words to fragments.
func addExport(ctx context.Context, config Config, sets *partitions, set byte, isListed map[clustermap.VolumeID]bool, fragments *fragmentIndex) error {
	idCount := 0
	scanner := &idScanner{visit: func(id photoid.ID, isWholeWord bool) (isID bool, err error) {
		if isWholeWord {
			idCount++
			return isListed[id.Volume], sets.addID(id, set)
		} else if isListed[id.Volume] {
			return true, sets.addID(id, inLongerWord)
		}
		return false, nil
	}}
	if fragments != nil {
		scanner.visitFragment = fragments.addExportedText
	}
	checker := &encodingChecker{}
	// The program fails too once its output is refused, but only the checker names the cause.
	exportErr := errors.Join(config.ExportDatabase(ctx, io.MultiWriter(checker, scanner)), scanner.finishWord())
	if err := cmp.Or(checker.err, exportErr); err != nil {
		return fmt.Errorf("export the database: %w", err)
	}
	if idCount == 0 {
		return errcode.InvalidArgument.Errorf("the export of the database has no photo ID: it is empty, or it cuts, wraps or encodes each ID")
	}
	return nil
}

func writeResults(ctx context.Context, directory string, sets *partitions, fragments *fragmentIndex) (result Result, err error) {
	var files [2]*renameio.PendingFile
	for index, name := range []string{MissingName, OrphansName} {
		if files[index], err = renameio.NewPendingFile(filepath.Join(directory, name), renameio.WithTempDir(directory), renameio.WithPermissions(0o600)); err != nil {
			return result, err
		}
		defer files[index].Cleanup() //nolint:errcheck // Only a temporary file can remain.
	}
	missing, orphans := bufio.NewWriter(files[0]), bufio.NewWriter(files[1])
	var fragmentErr error
	err = sets.visitIDs(ctx, func(id photoid.ID, seenSets byte) {
		// Flush returns the errors of the writes.
		switch {
		case seenSets&inListing != 0 && seenSets != inListing:
			result.MatchedCount++
		case seenSets&inListing != 0:
			result.OrphanCount++
			_, _ = fmt.Fprintln(orphans, id)
			fragmentErr = cmp.Or(fragmentErr, fragments.addOrphan(id))
		case seenSets&^inLongerWord == inFirstExport|inSecondExport:
			result.MissingCount++
			_, _ = fmt.Fprintln(missing, id)
		}
	})
	if err := errors.Join(err, fragmentErr, missing.Flush(), orphans.Flush()); err != nil {
		return result, err
	}
	if err := fragments.checkOrphans(ctx); err != nil {
		return result, err
	}
	if result.MatchedCount == 0 && result.OrphanCount > 0 {
		return result, errcode.Conflict.Errorf("the database has none of the %d photos: it belongs to another cluster, or the export changes the IDs", result.OrphanCount)
	}
	if err := files[0].CloseAtomicallyReplace(); err != nil {
		return result, err
	}
	return result, files[1].CloseAtomicallyReplace()
}
