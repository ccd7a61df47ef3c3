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

// readContents returns what it could read even with an error. Unreadable blocks are zeros.
func (l location) readContents() ([]byte, error) {
	result := make(chan []byte, 1) // The read may outlive this call.
	err := l.directory.RunLongOperation(func() error {
		contents, err := vfs.ReadFile(l.directory.GetWatchedFS(), l.path)
		result <- contents
		return err
	})
	select {
	case contents := <-result:
		return contents, err
	default:
		return nil, err
	}
}

// setAside keeps a file that could not be read from being replaced. The error may end, and the next start then
// merges the file as it does one in a directory that returns. If the rename fails too, the directory leaves service.
func (l *location) setAside(fs vfs.FS, readErr error) {
	newPath := fmt.Sprintf("%s%s%016x", l.path, unreadSuffix, rand.Uint64())
	oldPath := l.path
	err := l.directory.RunOperation(func() error { return fs.Rename(oldPath, newPath) })
	if err == nil {
		l.path, err = newPath, l.directory.RunOperation(func() error { return fs.SyncDirectory(filepath.Dir(newPath)) })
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
