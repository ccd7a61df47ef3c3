package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// manifestKind says what follows the ID in the lines of a manifest.
type manifestKind int

const (
	// pathManifest has paths. They match together with the checksum in the ID, so a changed file is uploaded again.
	pathManifest manifestKind = iota
	// keyManifest has the keys of --from-urls. They match alone, so a resumed run downloads nothing twice.
	keyManifest
)

// manifest is an append-only file of "ID<TAB>name" lines. A nil *manifest is empty and records nothing.
type manifest struct {
	file             *os.File
	kind             manifestKind
	workingDirectory string
	// The indexes cover the lines of earlier runs. Only a pathManifest has byID and unassigned. The latter has
	// the lines, by checksum, that are not yet known to belong to an existing file.
	byName, byID, unassigned *lineIndex
	// removedLine was the last line of a keyManifest, and had no line end. A key that a crash has cut short may
	// be another key, so the line counts only once its photo is compared.
	removedLine manifestLine
}

// openManifest reads and locks the manifest at path, creating it if necessary. It returns nil for "".
func openManifest(path string, kind manifestKind) (*manifest, error) {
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
	m := &manifest{file: file, kind: kind, workingDirectory: workingDirectory}
	if err := m.loadUploads(); err != nil {
		return nil, errors.Join(fmt.Errorf("manifest %s: %w", quoteIfNeeded(path), err), m.closeFiles())
	}
	return m, nil
}

func (m *manifest) loadUploads() error {
	if err := unix.Flock(int(m.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another put command: %w", err)
	}
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	indexes := []**lineIndex{&m.byName}
	if m.kind == pathManifest {
		indexes = append(indexes, &m.byID, &m.unassigned)
	}
	for _, index := range indexes {
		if *index, err = newLineIndex(filepath.Dir(m.file.Name()), info.Size()/photoid.TextSize); err != nil {
			return err
		}
	}
	err = m.indexLines()
	for _, index := range indexes {
		err = errors.Join(err, (*index).finishWrites())
	}
	return err
}

func (m *manifest) indexLines() error {
	scanner := bufio.NewScanner(m.file)
	scanner.Split(scanLinesWithEnds)
	var offset int64
	isTerminated := true
	for lineNumber := 1; scanner.Scan() && scanner.Err() == nil; lineNumber++ {
		text := scanner.Text()
		line, err := parseManifestLine(text)
		if err != nil && !truncatedIDPattern.MatchString(text) {
			return errcode.InvalidArgument.Errorf(`line %d is not of the form "ID<TAB>path" or "ID<TAB>KEY"`, lineNumber)
		}
		if isTerminated = strings.ContainsAny(text, "\r\n"); !isTerminated && err == nil && m.kind == keyManifest {
			m.removedLine = line
			return m.file.Truncate(offset)
		}
		if err == nil && m.kind == keyManifest && line.name == "" {
			return errcode.InvalidArgument.Errorf("line %d has no key after its ID, so its photo would be uploaded again", lineNumber)
		}
		if err == nil {
			m.indexLine(line, lineRange{offset, uint32(len(text))})
		}
		offset += int64(len(text))
	}
	if err := scanner.Err(); err != nil || isTerminated {
		return err
	}
	return m.appendLine("")
}

func (m *manifest) indexLine(line manifestLine, location lineRange) {
	m.byName.addLine(m.buildNameKey(line.name, line.fields.Checksum), location)
	if m.kind == pathManifest {
		m.byID.addLine(line.id.String(), location)
		m.unassigned.addLine(fmt.Sprint(line.fields.Checksum), location)
	}
}

// buildNameKey removes the spaces around a path, which a line cannot tell from padding.
func (m *manifest) buildNameKey(name string, contentChecksum uint32) string {
	if m.kind == keyManifest {
		return name
	}
	if name = strings.TrimSpace(name); !filepath.IsAbs(name) {
		name = filepath.Join(m.workingDirectory, name)
	}
	return fmt.Sprint(contentChecksum, ":", filepath.Clean(name))
}

func (m *manifest) readLine(location lineRange) (manifestLine, error) {
	text := make([]byte, location.length)
	if _, err := m.file.ReadAt(text, location.offset); err != nil {
		return manifestLine{}, err
	}
	return parseManifestLine(string(text))
}

// readCurrentLine also reports whether the line is the last with its ID. A rename supersedes the earlier ones.
func (m *manifest) readCurrentLine(location lineRange) (line manifestLine, isCurrent bool, err error) {
	if line, err = m.readLine(location); err != nil || m.kind == keyManifest {
		return line, err == nil, err
	}
	_, err = m.byID.searchLines(line.id.String(), func(other lineRange) (lineVerdict, error) {
		if isCurrent = other == location; isCurrent {
			return lineVerdict{isMatch: true}, nil
		}
		otherLine, err := m.readLine(other)
		return lineVerdict{isMatch: otherLine.id == line.id}, err
	})
	return line, isCurrent, err
}

// findByName returns the ID under which an earlier run uploaded name. A keyManifest ignores contentChecksum.
func (m *manifest) findByName(name string, contentChecksum uint32) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	key := m.buildNameKey(name, contentChecksum)
	found, err = m.byName.searchLines(key, func(location lineRange) (lineVerdict, error) {
		line, isCurrent, err := m.readCurrentLine(location)
		id = line.id
		return lineVerdict{isMatch: isCurrent && m.buildNameKey(line.name, line.fields.Checksum) == key}, err
	})
	return id, found, err
}

// findRenamed returns the ID of a line whose path no longer has its content, and whose photo passes isEqual.
// A checksum alone does not identify a file among millions. Each line is returned at most once.
func (m *manifest) findRenamed(contentChecksum uint32, isEqual func(client.ID) (bool, error)) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	found, err = m.unassigned.searchLines(fmt.Sprint(contentChecksum), func(location lineRange) (lineVerdict, error) {
		line, isCurrent, err := m.readCurrentLine(location)
		if err != nil || !isCurrent || hasChecksum(line.name, line.fields.Checksum) {
			return lineVerdict{removesLine: true}, err
		}
		id = line.id
		isMatch, err := isEqual(id)
		return lineVerdict{isMatch: isMatch, removesLine: isMatch}, err
	})
	return id, found, err
}

// getRemovedLine returns the zero value if no line was removed.
func (m *manifest) getRemovedLine() manifestLine {
	if m == nil {
		return manifestLine{}
	}
	return m.removedLine
}

// hasChecksum reports whether path is a readable regular file with the expected checksum. No photo is empty.
func hasChecksum(path string, expected uint32) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > needle.MaxContentSize {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && len(content) > 0 && checksum.Compute(content) == expected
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
	return errors.Join(m.file.Sync(), vfs.OS.SyncDirectory(filepath.Dir(m.file.Name())), m.closeFiles())
}

func (m *manifest) closeFiles() error {
	return errors.Join(m.file.Close(), m.byName.Close(), m.byID.Close(), m.unassigned.Close())
}
