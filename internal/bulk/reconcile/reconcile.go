// Package reconcile compares the photos of a store with the IDs in an application's database, in bounded memory.
package reconcile

import (
	"bufio"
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
	// OutputDirectory also holds the temporary files, which have 21 bytes for each ID of the listing and of the two exports.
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
	// MatchedCount counts the listed photos that the database has after the grace period, and OrphanCount the others.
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
	if err := addExport(ctx, config, sets, inFirstExport, nil); err != nil {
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
	if err := addExport(ctx, config, sets, inSecondExport, isListed); err != nil {
		return Result{}, err
	}
	return writeResults(ctx, config.OutputDirectory, sets)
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

// addExport records the IDs in longer words only for the volumes in isListed.
func addExport(ctx context.Context, config Config, sets *partitions, set byte, isListed map[clustermap.VolumeID]bool) error {
	idCount := 0
	scanner := &idScanner{visit: func(id photoid.ID, isWholeWord bool) error {
		if isWholeWord {
			idCount++
			return sets.addID(id, set)
		} else if isListed[id.Volume] {
			return sets.addID(id, inLongerWord)
		}
		return nil
	}}
	if err := errors.Join(config.ExportDatabase(ctx, scanner), scanner.finishWord()); err != nil {
		return fmt.Errorf("export the database: %w", err)
	}
	if idCount == 0 {
		return errors.New("the export of the database has no photo ID")
	}
	return nil
}

// idScanner finds the photo IDs in the words of ASCII letters and digits, whatever surrounds those.
type idScanner struct {
	visit func(id photoid.ID, isWholeWord bool) error
	// window has the last bytes of the current word, which has wordLength. Its last runLength bytes can occur in an ID.
	window                [photoid.TextSize]byte
	wordLength, runLength int
}

func (s *idScanner) Write(text []byte) (int, error) {
	for index, character := range text {
		lower := character | 0x20
		isLetter := lower >= 'a' && lower <= 'z'
		if !isLetter && (character < '0' || character > '9') {
			if err := s.finishWord(); err != nil {
				return index, err
			}
			continue
		}
		if err := s.visitWindow(false); err != nil {
			return index, err
		}
		copy(s.window[:], s.window[1:])
		s.window[photoid.TextSize-1] = character
		s.wordLength++
		if s.runLength++; !isLetter && (character < '2' || character > '7') {
			s.runLength = 0
		}
	}
	return len(text), nil
}

func (s *idScanner) finishWord() error {
	err := s.visitWindow(s.wordLength == photoid.TextSize)
	s.wordLength, s.runLength = 0, 0
	return err
}

func (s *idScanner) visitWindow(isWholeWord bool) error {
	if s.runLength >= photoid.TextSize {
		if id, err := photoid.Parse(string(s.window[:])); err == nil {
			return s.visit(id, isWholeWord)
		}
	}
	return nil
}

func writeResults(ctx context.Context, directory string, sets *partitions) (result Result, err error) {
	var files [2]*renameio.PendingFile
	for index, name := range []string{MissingName, OrphansName} {
		if files[index], err = renameio.NewPendingFile(filepath.Join(directory, name), renameio.WithTempDir(directory), renameio.WithPermissions(0o600)); err != nil {
			return result, err
		}
		defer files[index].Cleanup() //nolint:errcheck // Only a temporary file can remain.
	}
	missing, orphans := bufio.NewWriter(files[0]), bufio.NewWriter(files[1])
	err = sets.visitIDs(ctx, func(id photoid.ID, seenSets byte) {
		// Flush returns the errors of the writes.
		switch {
		case seenSets&inListing != 0 && seenSets&(inSecondExport|inLongerWord) != 0:
			result.MatchedCount++
		case seenSets&inListing != 0:
			result.OrphanCount++
			_, _ = fmt.Fprintln(orphans, id)
		case seenSets&^inLongerWord == inFirstExport|inSecondExport:
			result.MissingCount++
			_, _ = fmt.Fprintln(missing, id)
		}
	})
	if err := errors.Join(err, missing.Flush(), orphans.Flush()); err != nil {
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
