package tombstone

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// unreadSuffix follows the name of a journal file that a start could not read, and precedes a random number.
const unreadSuffix = ".unread-"

// location is one file of a journal.
type location struct {
	directory *datadir.Directory
	path      string
}

func (l location) isSetAside() bool { return strings.Contains(filepath.Base(l.path), unreadSuffix) }

// setAside keeps a file that could not be read from being replaced. The error may end, and the next start then
// merges the file as it does one in a directory that returns. If the rename fails too, the directory leaves service.
func (l *location) setAside(fs vfs.FS, readErr error) {
	newPath := fmt.Sprintf("%s%s%016x", l.path, unreadSuffix, rand.Uint64())
	err := fs.Rename(l.path, newPath)
	if err == nil {
		l.path, err = newPath, fs.SyncDirectory(filepath.Dir(newPath))
	}
	if err != nil {
		l.directory.MarkFailed(errors.Join(readErr, err))
	}
}

// remove may fail without harm: the next start merges the copies.
func (l location) remove(fs vfs.FS) {
	if !l.directory.IsFailed() {
		l.directory.ReportError(l.directory.RunOperation(func() error { return fs.Remove(l.path) }))
	}
}
