package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxManifestLineSize exceeds the size of any key of the input after quoteName.
const maxManifestLineSize = 16 * maxInputLineSize

// manifestKind says what follows the ID in the lines of a manifest.
type manifestKind int

const (
	// pathManifest has paths. They match together with the checksum in the ID, so a changed file is uploaded again.
	pathManifest manifestKind = iota
	// keyManifest has the keys of --from-urls. They match alone, so a resumed run downloads nothing twice.
	keyManifest
)

// manifest is a file of "ID<TAB>name" lines. A nil *manifest is empty and records nothing.
type manifest struct {
	file *os.File
	kind manifestKind
	// path and workingDirectory are absolute, and have no symbolic links.
	path, workingDirectory string
	lastDirectory          atomic.Pointer[resolvedDirectory]
	// estimatedCount bounds the number of lines of earlier runs.
	estimatedCount int64
	// lastMountCheck is the directory of the latest call of recordMountPoints.
	lastMountCheck string
	// stateMutex guards state.Unconfirmed and state.MountPoints while items are in flight.
	stateMutex sync.Mutex
	state      manifestState
	// appendMutex guards appendErr, the first failure of appendLine.
	appendMutex sync.Mutex
	appendErr   error
	sources     *sourceTable
	// urls is MANIFEST.url-digests of a keyManifest. The source of an ID is the computeResourceDigest of its URL.
	urls *sourceTable
	// The indexes cover the lines of earlier runs. A manifest with exact keys has no byID. Only a pathManifest has
	// bySuffix, with the lines whose files may be lost, unassigned, with the IDs that no renamed file has taken,
	// and inherited, with the IDs of sourceTable.isInherited whose files this run has not found.
	byName, byID, bySuffix, unassigned, inherited *lineIndex
	// removedLine was the last line of a keyManifest, and had no line end. A key that a crash has cut short may
	// be another key, so the line counts only once its photo is compared.
	removedLine manifestLine
}

// These follow the path of a manifest in the names of its other files.
const (
	sourcesSuffix  = ".sources"
	stateSuffix    = ".state"
	urlTableSuffix = ".url-digests"
)

// isManifestFile reports whether openManifest(manifestPath) may write to the file at path.
func isManifestFile(manifestPath, path string) bool {
	info, err := os.Stat(path)
	if resolvedPath, err := filepath.EvalSymlinks(manifestPath); err == nil {
		manifestPath = resolvedPath
	}
	return err == nil && manifestPath != "" && slices.ContainsFunc([]string{"", sourcesSuffix, stateSuffix, urlTableSuffix}, func(suffix string) bool {
		other, err := os.Stat(manifestPath + suffix)
		return err == nil && os.SameFile(info, other)
	})
}

// openManifest reads and locks the manifest at path, creating it if necessary. It returns nil for "".
// roots are the paths that this run uploads.
func openManifest(path string, kind manifestKind, roots ...string) (*manifest, error) {
	if path == "" {
		return nil, nil
	}
	workingDirectory, err := os.Getwd()
	if err == nil {
		workingDirectory, err = filepath.EvalSymlinks(workingDirectory)
	}
	if err != nil {
		return nil, err
	}
	// An ID authorizes a read, so the file is private.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	m := &manifest{file: file, kind: kind, workingDirectory: workingDirectory}
	if err := m.loadUploads(roots); err != nil {
		return nil, errors.Join(fmt.Errorf("manifest %s: %w", quoteIfNeeded(path), err), m.closeFiles())
	}
	return m, nil
}

func (m *manifest) loadUploads(roots []string) error {
	if err := unix.Flock(int(m.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another put command: %w", err)
	}
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	if m.path, err = filepath.EvalSymlinks(joinPath(m.workingDirectory, m.file.Name())); err != nil {
		return err
	}
	if current, err := os.Stat(m.path); err != nil || !os.SameFile(info, current) {
		return errors.New("replaced by another put command; repeat this one")
	}
	if err := m.loadState(); err != nil {
		return err
	}
	m.estimatedCount = info.Size() / photoid.TextSize
	if m.sources, err = openSourceTable(m.path+sourcesSuffix, filepath.Dir(m.file.Name()), m.estimatedCount); err != nil {
		return err
	}
	if m.kind == keyManifest {
		if m.urls, err = openSourceTable(m.getURLTablePath(), filepath.Dir(m.file.Name()), 0); err != nil {
			return err
		}
	}
	recorded := m.state
	m.state.HasExactKeys = m.state.HasExactKeys || m.kind == keyManifest && info.Size() == 0
	var hasFollowedManifest bool
	if m.kind == pathManifest {
		if err := m.sources.recordManifestDirectory(filepath.Dir(m.path), string(recorded.ManifestDirectory)); err != nil {
			return err
		}
		if hasFollowedManifest, err = m.selectBaseDirectory(roots); err != nil {
			return err
		}
	}
	err = m.buildIndexes()
	if err == nil && hasFollowedManifest {
		if err = m.relocateAbsoluteLines(string(recorded.BaseDirectory)); err == nil {
			err = m.buildIndexes()
		}
	}
	isRelocated := m.state.BaseDirectory != recorded.BaseDirectory || m.state.ManifestDirectory != recorded.ManifestDirectory
	if err == nil && (m.state.BaseDirectory != "" && isRelocated || m.state.HasExactKeys != recorded.HasExactKeys) {
		err = m.saveState()
	}
	return err
}

// buildIndexes replaces any earlier indexes.
func (m *manifest) buildIndexes() (err error) {
	indexes := []**lineIndex{&m.byName}
	if m.kind == pathManifest {
		indexes = append(indexes, &m.byID, &m.bySuffix, &m.unassigned, &m.inherited)
	} else if !m.state.HasExactKeys {
		indexes = append(indexes, &m.byID)
	}
	for _, index := range indexes {
		if err := (*index).Close(); err != nil {
			return err
		}
		if *index, err = newLineIndex(filepath.Dir(m.file.Name()), m.estimatedCount); err != nil {
			return err
		}
	}
	err = m.indexLines()
	for _, index := range indexes {
		err = errors.Join(err, (*index).finishWrites())
	}
	return err
}

// newScanner reads the lines from the start of the file.
func (m *manifest) newScanner() *bufio.Scanner {
	scanner := bufio.NewScanner(io.NewSectionReader(m.file, 0, math.MaxInt64))
	scanner.Buffer(nil, maxManifestLineSize)
	scanner.Split(scanLinesWithEnds)
	return scanner
}

// removeLastLine moves line, which starts at offset, to the unconfirmed lines.
func (m *manifest) removeLastLine(line manifestLine, offset int64) error {
	if line.name != "" {
		if err := m.addUnconfirmed(unconfirmedLine{ID: line.id, Key: quotedText(line.name)}); err != nil {
			return err
		}
	}
	m.removedLine = line
	return m.file.Truncate(offset)
}

func (m *manifest) indexLines() error {
	scanner := m.newScanner()
	var offset int64
	isTerminated := true
	for lineNumber := 1; scanner.Scan() && scanner.Err() == nil; lineNumber++ {
		text := scanner.Text()
		line, err := parseManifestLine(text)
		if err != nil && !truncatedIDPattern.MatchString(text) {
			return errcode.InvalidArgument.Errorf(`line %d is not of the form "ID<TAB>path" or "ID<TAB>KEY"`, lineNumber)
		}
		if isTerminated = hasLineEnd(text); !isTerminated && err == nil && m.kind == keyManifest {
			return m.removeLastLine(line, offset)
		}
		// Only a path can be verified by its checksum, and so may be in a later column.
		if err == nil && m.kind == keyManifest && (line.name == "" || line.hasEmptyCell) {
			return errcode.InvalidArgument.Errorf("line %d has no key in its second column, so its photo would be uploaded again", lineNumber)
		}
		if err == nil {
			if err := m.indexLine(line, lineRange{offset, uint32(len(text))}); err != nil {
				return err
			}
		}
		offset += int64(len(text))
	}
	if err := scanner.Err(); err != nil || isTerminated {
		return err
	}
	return m.appendLine("")
}

func (m *manifest) indexLine(line manifestLine, location lineRange) error {
	m.byName.addLine(m.buildLineKey(line), location)
	if m.byID != nil {
		m.byID.addLine(line.id.String(), location)
	}
	if m.kind == keyManifest {
		return nil
	}
	m.unassigned.addLine(line.id.String(), location)
	if isInherited, err := m.sources.isInherited(line.id); err != nil {
		return err
	} else if isInherited {
		m.inherited.addLine(line.id.String(), location)
	}
	keys, err := m.listLineKeys(line)
	for _, key := range keys {
		m.bySuffix.addLine(key.text, location)
	}
	return err
}

// buildNameKey returns the key in byName for a path or a key of this run.
func (m *manifest) buildNameKey(name string, contentChecksum uint32) string {
	if m.kind == keyManifest {
		return name
	}
	return fmt.Sprint(contentChecksum, ":", m.resolvePath(joinPath(m.workingDirectory, name)))
}

func (m *manifest) buildLineKey(line manifestLine) string {
	if m.kind == keyManifest {
		return line.name
	}
	if m.hasUnknownPath(line) {
		return line.id.String() // No file has this key.
	}
	return m.buildNameKey(line.getPath(string(m.state.BaseDirectory)), line.fields.Checksum)
}

func (m *manifest) readLine(location lineRange) (manifestLine, error) {
	return readManifestLine(m.file, location)
}

func readManifestLine(file *os.File, location lineRange) (manifestLine, error) {
	text := make([]byte, location.length)
	if _, err := file.ReadAt(text, location.offset); err != nil {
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
// Unless identity is "", it skips the lines that were recorded with another.
func (m *manifest) findByName(name string, contentChecksum uint32, identity string) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	key := m.buildNameKey(name, contentChecksum)
	found, err = m.byName.searchLines(key, func(location lineRange) (lineVerdict, error) {
		line, isCurrent, err := m.readCurrentLine(location)
		if err != nil || !isCurrent || m.buildLineKey(line) != key {
			return lineVerdict{}, err
		}
		var recorded string
		if id = line.id; identity != "" {
			recorded, err = m.sources.findSource(id)
		}
		return lineVerdict{isMatch: recorded == "" || recorded == identity}, err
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

// appendUpload records the absolute path of a file, unless this run is in the base directory.
func (m *manifest) appendUpload(id client.ID, name string) error {
	if m == nil {
		return nil
	}
	if m.kind == pathManifest && string(m.state.BaseDirectory) != m.workingDirectory {
		name = joinPath(m.workingDirectory, name)
	}
	return m.appendLine(formatManifestLine(id, name))
}

// recordSource does nothing if source is "".
func (m *manifest) recordSource(id client.ID, source string) error {
	if m == nil || source == "" {
		return nil
	}
	return m.sources.recordSource(id, source)
}

// appendLine is safe for concurrent use. It writes nothing after an error, because the text would complete a partial line.
func (m *manifest) appendLine(line string) error {
	m.appendMutex.Lock()
	defer m.appendMutex.Unlock()
	if m.appendErr == nil {
		_, m.appendErr = m.file.WriteString(line + "\n")
	}
	return m.appendErr
}

// Close syncs and unlocks the file.
func (m *manifest) Close() error {
	if m == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), vfs.OS.SyncDirectory(filepath.Dir(m.path)), m.removeSupersededLines(), m.closeFiles())
}

func (m *manifest) closeFiles() error {
	return errors.Join(m.sources.Close(), m.urls.Close(), m.file.Close(), m.byName.Close(), m.byID.Close(), m.bySuffix.Close(), m.unassigned.Close(), m.inherited.Close())
}
