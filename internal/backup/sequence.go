package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

const (
	numberLength = 16
	// maxReadAttemptCount bounds the reads of a sequence whose writer keeps removing what is about to be read.
	maxReadAttemptCount = 16
)

// sequence is a value that changes by numbered commits, of which the highest counts. A commit refers to data
// objects, whose names start with the number of the commit for which they were written.
type sequence struct {
	*Backup
	format                         fileheader.Format
	commitDirectory, dataDirectory string
}

func formatNumber(number uint64) string { return fmt.Sprintf("%0*x", numberLength, number) }

// parseNumber returns zero for a name that no writer has created.
func parseNumber(name string) uint64 {
	number, err := strconv.ParseUint(name[:min(len(name), numberLength)], 16, 64)
	if err != nil || len(name) < numberLength {
		return 0
	}
	return number
}

// newDataName returns a base name that no other writer uses.
func newDataName(number uint64, extension string) string {
	return formatNumber(number) + "-" + formatNumber(clustermap.NewRandomID[uint64]()) + extension
}

func (s sequence) getCommitName(number uint64) string {
	return path.Join(s.commitDirectory, formatNumber(number))
}

func (s sequence) getDataName(baseName string) string { return path.Join(s.dataDirectory, baseName) }

// findNewest returns the highest number of a commit, or zero, and the names in the directory of the commits.
func (s sequence) findNewest(ctx context.Context) (newest uint64, names []string, err error) {
	if names, err = s.store.List(ctx, s.commitDirectory); err != nil {
		return 0, nil, fmt.Errorf("list %s in the backup at %s: %w", s.commitDirectory, s.url, err)
	}
	for _, name := range names {
		if len(strings.TrimSuffix(name, copySuffix)) == numberLength {
			newest = max(newest, parseNumber(name))
		}
	}
	return newest, names, nil
}

// readNewest calls read with the newest number, which must be at least minNumber. If read misses an object, that is
// damage unless a later commit exists, with which it is called again.
func (s sequence) readNewest(ctx context.Context, minNumber uint64, read func(number uint64) error) error {
	var readErr error
	var previous uint64
	for range maxReadAttemptCount {
		number, _, err := s.findNewest(ctx)
		switch {
		case err != nil:
			return err
		case number < minNumber:
			return s.newDamageError(s.getCommitName(minNumber), "is missing, and has no successor")
		case readErr != nil && number == previous:
			return s.newDamageError(s.getCommitName(number), "refers to a missing object: %v", readErr)
		}
		if previous, readErr = number, read(number); !errors.Is(readErr, fs.ErrNotExist) {
			return readErr
		}
	}
	return errcode.Unavailable.Errorf("%s in the backup at %s has changed during each of %d reads", s.commitDirectory, s.url, maxReadAttemptCount)
}

// commit returns errcode.Conflict unless value is the only successor of the commit before number.
func (s sequence) commit(ctx context.Context, number uint64, value any) error {
	conflict := errcode.Conflict.Errorf("another writer has committed %s in the backup at %s", s.getCommitName(number), s.url)
	if err := s.createObject(ctx, s.format, s.getCommitName(number), value); errors.Is(err, fs.ErrExist) {
		return conflict
	} else if err != nil {
		return fmt.Errorf("write to the backup at %s: %w", s.url, err)
	}
	// The name is also free once a later commit has removed it.
	newest, names, err := s.findNewest(ctx)
	if err != nil {
		return err
	}
	if newest != number {
		return conflict
	}
	return s.removeObjects(ctx, s.commitDirectory, names, number, map[string]bool{formatNumber(number): true})
}

// removeUnreferenced follows the commit of number. A data object with a higher number may belong to a commit in progress.
func (s sequence) removeUnreferenced(ctx context.Context, number uint64, isReferenced map[string]bool) error {
	names, err := s.store.List(ctx, s.dataDirectory)
	if err != nil {
		return err
	}
	return s.removeObjects(ctx, s.dataDirectory, names, number, isReferenced)
}

func (s sequence) removeObjects(ctx context.Context, directory string, names []string, maxNumber uint64, isKept map[string]bool) error {
	for _, name := range names {
		if number := parseNumber(name); number != 0 && number <= maxNumber && !isKept[strings.TrimSuffix(name, copySuffix)] {
			if err := s.store.Remove(ctx, path.Join(directory, name)); err != nil {
				return fmt.Errorf("remove an object from the backup at %s: %w", s.url, err)
			}
		}
	}
	return nil
}
