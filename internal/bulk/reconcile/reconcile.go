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
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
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
	directory, err := openOutputDirectory(config.OutputDirectory)
	if err != nil {
		return Result{}, err
	}
	defer directory.Close()
	sets := newPartitions(config.OutputDirectory)
	defer sets.closeFiles()
	if err := addExport(ctx, config, sets, inFirstExport); err != nil {
		return Result{}, err
	}
	if err := config.ListPhotos(ctx, func(id photoid.ID) error { return sets.addID(id, inListing) }); err != nil {
		return Result{}, fmt.Errorf("list the photos: %w", err)
	}
	if !wait.Sleep(ctx, config.Grace) {
		return Result{}, context.Cause(ctx)
	}
	if err := addExport(ctx, config, sets, inSecondExport); err != nil {
		return Result{}, err
	}
	return writeResults(ctx, config.OutputDirectory, sets)
}

// openOutputDirectory returns the locked directory.
func openOutputDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another command is using %s: %w", path, err), directory.Close())
	}
	for _, name := range []string{OrphansName, MissingName} {
		if err := os.Remove(filepath.Join(path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, errors.Join(err, directory.Close())
		}
	}
	return directory, nil
}

func addExport(ctx context.Context, config Config, sets *partitions, set byte) error {
	scanner := &idScanner{visit: func(id photoid.ID) error { return sets.addID(id, set) }}
	if err := errors.Join(config.ExportDatabase(ctx, scanner), scanner.finishWord()); err != nil {
		return fmt.Errorf("export the database: %w", err)
	}
	if scanner.idCount == 0 {
		return errors.New("the export of the database has no photo ID")
	}
	return nil
}

// idScanner finds the words of ASCII letters and digits that are photo IDs, whatever surrounds them.
type idScanner struct {
	visit func(photoid.ID) error
	// word has the first bytes of the current word.
	word    []byte
	idCount int64
}

func (s *idScanner) Write(text []byte) (int, error) {
	for index, character := range text {
		if lower := character | 0x20; (lower < 'a' || lower > 'z') && (character < '0' || character > '9') {
			if err := s.finishWord(); err != nil {
				return index, err
			}
		} else if len(s.word) <= photoid.TextSize {
			s.word = append(s.word, character)
		}
	}
	return len(text), nil
}

func (s *idScanner) finishWord() error {
	word := s.word
	if s.word = s.word[:0]; len(word) == photoid.TextSize {
		if id, err := photoid.Parse(string(word)); err == nil {
			s.idCount++
			return s.visit(id)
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
		case seenSets&inListing != 0 && seenSets&inSecondExport != 0:
			result.MatchedCount++
		case seenSets&inListing != 0:
			result.OrphanCount++
			_, _ = fmt.Fprintln(orphans, id)
		case seenSets == inFirstExport|inSecondExport:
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
