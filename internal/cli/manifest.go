package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// manifest is an append-only file of "ID<TAB>path" lines. A nil *manifest is empty and records nothing.
type manifest struct {
	file             *os.File
	workingDirectory string
	// entries indexes the lines of earlier runs, sorted by checksum and path hash. Of the lines with one ID, it has the last.
	entries []manifestEntry
	// checksumMutexes guard isAssigned of the entries, by their checksum.
	checksumMutexes [256]sync.Mutex
}

// manifestEntry locates a line in the file. It has the content checksum that every ID carries, so a changed
// file is uploaded again.
type manifestEntry struct {
	checksum, pathHash uint32
	cookie             uint64
	offset             int64
	length             int32
	// isAssigned is set once the line is known to belong to an existing file.
	isAssigned bool
}

func (e *manifestEntry) compareKey(contentChecksum, pathHash uint32) int {
	return cmp.Or(cmp.Compare(e.checksum, contentChecksum), cmp.Compare(e.pathHash, pathHash))
}

// openManifest reads and locks the manifest at path, creating it if necessary. It returns nil for "".
func openManifest(path string) (*manifest, error) {
	if path == "" {
		return nil, nil
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	// An ID authorizes a read, so the file is private.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	m := &manifest{file: file, workingDirectory: workingDirectory}
	if err := m.loadUploads(); err != nil {
		file.Close()
		return nil, fmt.Errorf("manifest %s: %w", quoteIfNeeded(path), err)
	}
	return m, nil
}

func (m *manifest) loadUploads() error {
	if err := unix.Flock(int(m.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another put command: %w", err)
	}
	scanner := bufio.NewScanner(m.file)
	scanner.Split(scanLinesWithEnds)
	var offset int64
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		text := scanner.Text()
		if line, err := parseManifestLine(text); err == nil {
			m.entries = append(m.entries, manifestEntry{
				checksum: line.fields.Checksum, pathHash: m.hashPath(line.path), cookie: line.fields.Cookie, offset: offset, length: int32(len(text)),
			})
		} else if !truncatedIDPattern.MatchString(text) {
			return errcode.InvalidArgument.Errorf(`line %d is not of the form "ID<TAB>path"`, lineNumber)
		}
		offset += int64(len(text))
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	slices.SortFunc(m.entries, func(a, b manifestEntry) int {
		return cmp.Or(cmp.Compare(a.cookie, b.cookie), cmp.Compare(b.offset, a.offset))
	})
	m.entries = slices.CompactFunc(m.entries, func(a, b manifestEntry) bool { return a.cookie == b.cookie && a.checksum == b.checksum })
	slices.SortFunc(m.entries, func(a, b manifestEntry) int {
		return cmp.Or(a.compareKey(b.checksum, b.pathHash), cmp.Compare(b.offset, a.offset))
	})
	return m.terminateLastLine()
}

// terminateLastLine keeps the next line apart from one that a crash left incomplete.
func (m *manifest) terminateLastLine() error {
	info, err := m.file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var lastByte [1]byte
	if _, err := m.file.ReadAt(lastByte[:], info.Size()-1); err != nil || lastByte[0] == '\n' {
		return err
	}
	return m.appendLine("")
}

// normalizePath also removes surrounding spaces, which a line cannot tell from padding.
func (m *manifest) normalizePath(path string) string {
	if path = strings.TrimSpace(path); !filepath.IsAbs(path) {
		path = filepath.Join(m.workingDirectory, path)
	}
	return filepath.Clean(path)
}

func (m *manifest) hashPath(path string) uint32 {
	return checksum.Compute([]byte(m.normalizePath(path)))
}

func (m *manifest) readLine(entry *manifestEntry) (manifestLine, error) {
	text := make([]byte, entry.length)
	if _, err := m.file.ReadAt(text, entry.offset); err != nil {
		return manifestLine{}, err
	}
	return parseManifestLine(string(text))
}

// findByPath returns the ID under which an earlier run uploaded content with this checksum from path.
func (m *manifest) findByPath(path string, contentChecksum uint32) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	pathHash := m.hashPath(path)
	index := sort.Search(len(m.entries), func(index int) bool { return m.entries[index].compareKey(contentChecksum, pathHash) >= 0 })
	for ; index < len(m.entries) && m.entries[index].compareKey(contentChecksum, pathHash) == 0; index++ {
		if line, err := m.readLine(&m.entries[index]); err != nil || m.normalizePath(line.path) == m.normalizePath(path) {
			return line.id, err == nil, err
		}
	}
	return id, false, nil
}

// findRenamed returns the ID of a line whose path no longer has its content, and whose photo passes isEqual.
// A checksum alone does not identify a file among millions. Each line is returned at most once.
func (m *manifest) findRenamed(contentChecksum uint32, isEqual func(client.ID) (bool, error)) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	mutex := &m.checksumMutexes[int(contentChecksum)%len(m.checksumMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	index := sort.Search(len(m.entries), func(index int) bool { return m.entries[index].checksum >= contentChecksum })
	for ; index < len(m.entries) && m.entries[index].checksum == contentChecksum; index++ {
		entry := &m.entries[index]
		if entry.isAssigned {
			continue
		}
		line, err := m.readLine(entry)
		if err != nil {
			return id, false, err
		}
		if entry.isAssigned = hasChecksum(line.path, contentChecksum); entry.isAssigned {
			continue
		}
		if entry.isAssigned, err = isEqual(line.id); entry.isAssigned || err != nil {
			return line.id, entry.isAssigned, err
		}
	}
	return id, false, nil
}

// hasChecksum reports whether path is a readable regular file with the expected checksum.
func hasChecksum(path string, expected uint32) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > needle.MaxContentSize {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && checksum.Compute(content) == expected
}

// appendLine is safe for concurrent use: os.File serializes whole writes.
func (m *manifest) appendLine(line string) (err error) {
	if m != nil {
		_, err = m.file.WriteString(line + "\n")
	}
	return err
}

// Close syncs and unlocks the file.
func (m *manifest) Close() error {
	if m == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), vfs.OS.SyncDirectory(filepath.Dir(m.file.Name())), m.file.Close())
}
