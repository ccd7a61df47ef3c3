package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// truncatedIDPattern matches a blank line, or one that a crash cut off within its ID.
var truncatedIDPattern = regexp.MustCompile(`^\s*[[:alnum:]]{0,31}$`)

// manifest is an append-only file of "ID<TAB>path" lines. A nil *manifest is empty and records nothing.
type manifest struct {
	file             *os.File
	workingDirectory string
	// uploads holds the lines of earlier runs, and is read-only once the manifest is open.
	uploads map[uploadKey]client.ID
}

// uploadKey includes the content checksum that every ID carries. So a changed file is uploaded again, and
// a truncated path that happens to name another file does not match it.
type uploadKey struct {
	absolutePath string
	checksum     uint32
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
	m := &manifest{file: file, workingDirectory: workingDirectory, uploads: map[uploadKey]client.ID{}}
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
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		// An editor may add a byte order mark, and a power loss may leave NUL bytes.
		line := strings.TrimRight(strings.TrimPrefix(scanner.Text(), "\ufeff"), "\x00")
		if m.parseLine(line) != nil && !truncatedIDPattern.MatchString(line) {
			return errcode.InvalidArgument.Errorf(`line %d is not of the form "ID<TAB>path"`, lineNumber)
		}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return m.terminateLastLine()
}

func (m *manifest) parseLine(line string) error {
	idText, path, _ := strings.Cut(line, "\t")
	fields, err := photoid.Parse(idText)
	if err != nil {
		return err
	}
	if unquoted, err := strconv.Unquote(path); err == nil && path[0] == '"' {
		path = unquoted
	}
	m.uploads[m.buildKey(path, fields.Checksum)], err = client.ParseID(idText)
	return err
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

func (m *manifest) buildKey(path string, contentChecksum uint32) uploadKey {
	if !filepath.IsAbs(path) {
		path = filepath.Join(m.workingDirectory, path)
	}
	return uploadKey{absolutePath: filepath.Clean(path), checksum: contentChecksum}
}

// findUpload returns the ID under which an earlier run uploaded content from path.
func (m *manifest) findUpload(path string, content []byte) (id client.ID, found bool) {
	if m != nil {
		id, found = m.uploads[m.buildKey(path, checksum.Compute(content))]
	}
	return id, found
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

func formatManifestLine(id client.ID, path string) string {
	return id.String() + "\t" + quoteIfNeeded(path)
}
