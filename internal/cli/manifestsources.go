package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// directoryLinePrefix starts a line of a sourceTable with the directory that held the manifest from then on.
// Earlier releases skip it, like any line without an ID.
const directoryLinePrefix = "manifest_directory\t"

// sourceTable is MANIFEST.sources, a file of "ID<TAB>source" lines. A source says what an ID belongs to where the
// manifest's name cannot: it is a result of readFileIdentity, or an exact key. The last line of an ID counts.
// MANIFEST.url-digests has the same format. It is safe for concurrent use.
type sourceTable struct {
	file  *os.File
	mutex sync.RWMutex
	size  int64
	// index covers the lines of earlier runs and of claimID.
	index *lineIndex
	// directoryLine is the last line with directoryLinePrefix, and directoryLineEnd the offset after it, or zero.
	directoryLine    string
	directoryLineEnd int64
	// appendErr is the first failure of a write, which may have left a partial line.
	appendErr error
}

// readFileIdentity returns a text that a rename within the file system keeps, and that no copy or symbolic link has.
func readFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return "", err
	}
	// Unlike the device number, the ID of most file systems survives a remount.
	fileSystemID := status.Dev
	var fileSystem unix.Statfs_t
	fileSystemPath := path
	if status.Mode&unix.S_IFMT == unix.S_IFLNK { // Statfs would follow the link.
		directory, _ := filepath.Split(path)
		fileSystemPath = directory + "."
	}
	if unix.Statfs(fileSystemPath, &fileSystem) == nil && fileSystem.Fsid != (unix.Fsid{}) {
		fileSystemID = uint64(uint32(fileSystem.Fsid.Val[0]))<<32 | uint64(uint32(fileSystem.Fsid.Val[1]))
	}
	// The time distinguishes the files that reuse an inode number. Not every kernel and file system has that of the creation.
	seconds, nanoseconds := status.Mtim.Unix()
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 && extended.Btime.Sec != 0 {
		seconds, nanoseconds = extended.Btime.Sec, int64(extended.Btime.Nsec)
	}
	return fmt.Sprintf("%016x:%d:%d.%09d", fileSystemID, status.Ino, seconds, nanoseconds), nil
}

// openSourceTable creates the file if necessary. The caller holds the manifest's lock.
// estimatedCount bounds the calls of claimID. The file may have more lines, such as those of a removed manifest.
func openSourceTable(path, indexDirectory string, estimatedCount int64) (*sourceTable, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	t := &sourceTable{file: file}
	info, err := file.Stat()
	if err == nil {
		t.index, err = newLineIndex(indexDirectory, max(estimatedCount, info.Size()/photoid.TextSize))
	}
	if err == nil {
		err = t.indexLines()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", quoteIfNeeded(path), stripPath(err)), t.Close())
	}
	return t, nil
}

// indexLines removes a last line that a crash has truncated, because its key may be another key.
func (t *sourceTable) indexLines() error {
	for reader := bufio.NewReader(t.file); ; {
		text, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return errors.Join(t.file.Truncate(t.size), t.index.finishWrites())
		} else if err != nil {
			return err
		}
		if line, err := parseManifestLine(text); err == nil {
			t.index.addLine(line.id.String(), lineRange{t.size, uint32(len(text))})
		}
		if t.size += int64(len(text)); strings.HasPrefix(text, directoryLinePrefix) {
			t.directoryLine, t.directoryLineEnd = text, t.size
		}
	}
}

// recordManifestDirectory makes every ID inherited if directory is not the recorded one. A table of an earlier
// release records none, so stateDirectory stands in. The call must precede saveState and any concurrent use.
func (t *sourceTable) recordManifestDirectory(directory, stateDirectory string) error {
	line := directoryLinePrefix + quoteName(directory) + "\n"
	if t.directoryLine == line || t.directoryLine == "" && stateDirectory == directory {
		return nil
	}
	if _, err := t.file.WriteString(line); err != nil {
		return err
	}
	t.size += int64(len(line))
	t.directoryLine, t.directoryLineEnd = line, t.size
	return errors.Join(t.file.Sync(), vfs.OS.SyncDirectory(directory))
}

// isInherited reports whether no earlier run has matched id since the manifest came to its directory. The path
// in its line may then name an original that was copied together with the manifest.
func (t *sourceTable) isInherited(id client.ID) (bool, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, offset, err := t.searchSource(id)
	return offset < t.directoryLineEnd, err
}

// findSource returns "" if id has no source.
func (t *sourceTable) findSource(id client.ID) (string, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	source, _, err := t.searchSource(id)
	return source, err
}

// searchSource also returns the offset of the line. Both are zero values if id has none.
func (t *sourceTable) searchSource(id client.ID) (source string, offset int64, err error) {
	_, err = t.index.searchLines(id.String(), func(location lineRange) (lineVerdict, error) {
		line, err := readManifestLine(t.file, location)
		if line.id == id {
			source, offset = line.name, location.offset
		}
		return lineVerdict{isMatch: line.id == id}, err
	})
	return source, offset, err
}

// recordSource makes source that of id for later runs, in which id is not inherited.
func (t *sourceTable) recordSource(id client.ID, source string) error {
	t.mutex.RLock()
	recorded, offset, err := t.searchSource(id)
	t.mutex.RUnlock()
	if err != nil || recorded == source && offset >= t.directoryLineEnd {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.appendLine(id, source)
}

// claimID records source unless id has another, and reports whether id now has source.
func (t *sourceTable) claimID(id client.ID, source string) (bool, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if recorded, _, err := t.searchSource(id); err != nil || recorded != "" {
		return recorded == source, err
	}
	offset := t.size
	if err := t.appendLine(id, source); err != nil {
		return false, err
	}
	t.index.addLine(id.String(), lineRange{offset, uint32(t.size - offset)})
	return true, t.index.finishWrites()
}

func (t *sourceTable) appendLine(id client.ID, source string) error {
	if t.appendErr == nil {
		var length int
		length, t.appendErr = t.file.WriteString(formatManifestLine(id, source) + "\n")
		t.size += int64(length)
	}
	return t.appendErr
}

// Close syncs the file.
func (t *sourceTable) Close() error {
	if t == nil {
		return nil
	}
	return errors.Join(t.file.Sync(), t.file.Close(), t.index.Close())
}
