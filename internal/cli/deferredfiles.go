package cli

import (
	"bufio"
	"errors"
	"io"
	"math"
	"os"
	"strings"
)

// errDeferred means that a file equals a lost file, which the rest of the walk may find by its identity.
var errDeferred = errors.New("deferred until all files are visited")

// deferredFiles is a list of paths in an unnamed file.
type deferredFiles struct{ file *os.File }

// addPath is safe for concurrent use, because os.File serializes whole writes.
func (d deferredFiles) addPath(path string) error {
	_, err := d.file.WriteString(path + "\x00")
	return err
}

// visitPaths ends early if visit returns false.
func (d deferredFiles) visitPaths(visit func(path string) bool) error {
	for reader := bufio.NewReader(io.NewSectionReader(d.file, 0, math.MaxInt64)); ; {
		path, err := reader.ReadString(0)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !visit(strings.TrimSuffix(path, "\x00")) {
			return err
		}
	}
}
