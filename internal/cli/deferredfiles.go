package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const minDeferredBucketCount = 1 << 16

// deferralError means that a file matches a line under key, and waits for the files that may match it with a higher rank.
type deferralError struct{ key matchKey }

func (e *deferralError) Error() string { return fmt.Sprint("deferred until rank ", e.key.rank) }

// deferredFiles is a queue of paths by rank, in an unnamed file of "rank<TAB>path<NUL>" records.
// It is safe for concurrent use.
type deferredFiles struct {
	file  *os.File
	mutex sync.RWMutex
	size  int64
	// index maps the text of a matchKey to the records. It keeps those that were visited.
	index        *lineIndex
	pendingRanks map[int]bool
}

// newDeferredFiles takes the estimatedCount of the manifest. More files than that may match its lines.
func newDeferredFiles(directoryPath string, estimatedCount int64) (*deferredFiles, error) {
	file, err := createUnnamedFile(directoryPath)
	if err != nil {
		return nil, err
	}
	index, err := newLineIndex(directoryPath, max(estimatedCount, minDeferredBucketCount))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &deferredFiles{file: file, index: index, pendingRanks: map[int]bool{}}, nil
}

func (d *deferredFiles) addPath(path string, key matchKey) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	length, err := d.file.WriteAt(fmt.Appendf(nil, "%d\t%s\x00", key.rank, path), d.size)
	if err != nil {
		return err
	}
	d.index.addLine(key.text, lineRange{d.size, uint32(length)})
	d.size += int64(length)
	d.pendingRanks[key.rank] = true
	return d.index.finishWrites()
}

func parseDeferredRecord(record string) (rankText, path string) {
	rankText, path, _ = strings.Cut(strings.TrimSuffix(record, "\x00"), "\t")
	return rankText, path
}

// findPath returns a path that was added with key and passes isMatch.
func (d *deferredFiles) findPath(key matchKey, isMatch func(path string) bool) (path string, found bool, err error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	found, err = d.index.searchLines(key.text, func(location lineRange) (lineVerdict, error) {
		record := make([]byte, location.length)
		if _, err := d.file.ReadAt(record, location.offset); err != nil {
			return lineVerdict{}, err
		}
		_, path = parseDeferredRecord(string(record))
		return lineVerdict{isMatch: isMatch(path)}, nil
	})
	return path, found, err
}

// popRank removes and returns the highest rank whose paths were not visited.
func (d *deferredFiles) popRank() (rank int, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.pendingRanks) == 0 {
		return 0, false
	}
	rank = slices.Max(slices.Collect(maps.Keys(d.pendingRanks)))
	delete(d.pendingRanks, rank)
	return rank, true
}

// visitPaths calls visit for the paths of rank. It ends early if visit returns false.
func (d *deferredFiles) visitPaths(rank int, visit func(path string) bool) error {
	d.mutex.RLock()
	reader := bufio.NewReader(io.NewSectionReader(d.file, 0, d.size))
	d.mutex.RUnlock()
	for {
		record, err := reader.ReadString(0)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if rankText, path := parseDeferredRecord(record); err != nil || rankText == strconv.Itoa(rank) && !visit(path) {
			return err
		}
	}
}

// Close frees the files.
func (d *deferredFiles) Close() error { return errors.Join(d.file.Close(), d.index.Close()) }
