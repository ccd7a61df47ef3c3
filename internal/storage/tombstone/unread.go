package tombstone

import (
	"errors"
	"fmt"
	"io"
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

// excerpt is the contents of a file without one range of skippedSize bytes.
type excerpt struct {
	contents    []byte
	skippedSize int64
}

// readContents returns what it could read even with an error. Unreadable blocks are zeros. It omits the range that
// locateSkipped returns, if that function is set and the other bytes are readable.
func (l location) readContents(locateSkipped func(io.ReaderAt) (offset, size int64)) (excerpt, error) {
	result := make(chan excerpt, 1) // The read may outlive this call.
	err := l.directory.RunLongOperation(func() error {
		fs := l.directory.GetWatchedFS()
		if locateSkipped != nil {
			if read, err := readExcerpt(fs, l.path, locateSkipped); err == nil {
				result <- read
				return nil
			}
		}
		contents, err := vfs.ReadFile(fs, l.path)
		result <- excerpt{contents: contents}
		return err
	})
	select {
	case read := <-result:
		return read, err
	default:
		return excerpt{}, err
	}
}

func readExcerpt(fs vfs.FS, path string, locateSkipped func(io.ReaderAt) (offset, size int64)) (excerpt, error) {
	file, err := fs.Open(path)
	if err != nil {
		return excerpt{}, err
	}
	defer file.Close()
	fileSize, err := file.Size()
	if err != nil {
		return excerpt{}, err
	}
	var offset, size int64
	if fileSize > minArchivableCount*tombstoneRecordSize {
		offset, size = locateSkipped(file)
	}
	if offset+size >= fileSize {
		return excerpt{}, io.ErrUnexpectedEOF
	}
	contents := make([]byte, fileSize-size)
	_, err = io.ReadFull(io.MultiReader(io.NewSectionReader(file, 0, offset), io.NewSectionReader(file, offset+size, fileSize)), contents)
	return excerpt{contents, size}, err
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

func (l location) remove(fs vfs.FS) error {
	err := l.directory.RunOperation(func() error { return fs.Remove(l.path) })
	l.directory.ReportError(err)
	return err
}
