// Package manifest records the ID of each uploaded file or key. docs/formats/manifest.md describes its files.
package manifest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Kind says what follows the ID in the lines of a manifest.
type Kind string

const (
	// Paths are relative to the manifest's directory. They match together with the checksum in the ID.
	Paths Kind = "paths"
	// Keys are those of a list of URLs.
	Keys Kind = "keys"
)

// These follow the path of a manifest in the names of its other files.
const (
	stateSuffix       = ".state"
	sourceTableSuffix = ".url-digests"
	fingerprintSuffix = ".bellstore-fingerprints"
	rewrittenSuffix   = ".pending-rewrite"
	migratedSuffix    = ".pending-migration"
	// legacySourcesSuffix is that of a file of version 1.
	legacySourcesSuffix = ".sources"
)

// Options say how a run uses its manifest.
type Options struct {
	Kind Kind
	// BaseDirectory, unless "", is where the relative paths of a manifest of version 1 start.
	BaseDirectory string
	// AllowsCopiedTree accepts a path of version 1 although the manifest's tree or the working directory has a copy of its file.
	AllowsCopiedTree bool
	// GetFileKey, unless nil, returns what identifies a file instead of its path.
	GetFileKey func(path string) string

	// isMove is set for MovePaths, which states where the files of absolute paths are.
	isMove bool
}

// Manifest is a locked file of "ID<TAB>name" lines. It is safe for concurrent use.
type Manifest struct {
	options Options
	file    *os.File
	// path and directory are absolute, and have no symbolic links.
	path, directory string
	resolver        *pathResolver
	state           state
	maxLineCount    int64
	// The indexes cover the lines of earlier runs. byID has the number of the last line with an ID, which supersedes
	// the others. Only Paths have byChecksum.
	byName, byID, byChecksum *diskmap.Map
	// sources is nil for Paths.
	sources *sourceTable
	// fingerprints is nil for Keys.
	fingerprints *fingerprintTable
	// claims maps an ID to the name for which ClaimID has succeeded.
	claims     *diskmap.Map
	claimMutex sync.Mutex
	appender   lineAppender
}

// ListFiles returns the existing files of the manifest at path.
func ListFiles(path string) (files []os.FileInfo) {
	if resolvedPath, err := filepath.EvalSymlinks(path); err == nil {
		path = resolvedPath
	}
	for _, suffix := range []string{"", stateSuffix, sourceTableSuffix, fingerprintSuffix, rewrittenSuffix, migratedSuffix, legacySourcesSuffix} {
		if info, err := os.Stat(path + suffix); err == nil {
			files = append(files, info)
		}
	}
	return files
}

// IsTemporaryFile reports whether a killed command has left the file at path beside the manifest. Its name is that of
// an index, or a dot and the name of the replaced file, followed by a random number. It also accepts the fingerprints
// that any manifest has left behind when it was moved.
func (m *Manifest) IsTemporaryFile(path string) bool {
	name := filepath.Base(path)
	if isLeftover := strings.HasSuffix(name, fingerprintSuffix); isLeftover || !strings.HasPrefix(name, ".") {
		return isLeftover
	}
	hiddenName := "." + filepath.Base(m.path)
	return slices.ContainsFunc([]string{diskmap.FileNamePrefix, hiddenName, hiddenName + stateSuffix}, func(prefix string) bool {
		number, hasPrefix := strings.CutPrefix(name, prefix)
		_, err := strconv.ParseUint(number, 10, 64)
		return hasPrefix && err == nil && filepath.Dir(m.resolver.resolveFile(path)) == m.directory
	})
}

// Open locks, migrates and indexes the manifest at path, creating it if necessary.
func Open(path string, options Options) (*Manifest, error) {
	resolver, err := newPathResolver()
	if err != nil {
		return nil, err
	}
	// An ID authorizes a read, so the file is private.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	m := &Manifest{options: options, file: file, resolver: resolver, appender: lineAppender{file: file}}
	var isReplaced bool
	if err = m.lockFile(); err == nil {
		isReplaced, err = m.migrate()
	}
	if err == nil && !isReplaced {
		err = m.buildIndexes()
	}
	if err == nil && !isReplaced && options.Kind == Paths {
		m.fingerprints, err = openFingerprintTable(m.path + fingerprintSuffix)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("manifest %s: %w", tsv.QuoteIfNeeded(path), err), m.closeFiles())
	}
	if isReplaced {
		_ = m.closeFiles() // Nothing was written to them.
		return Open(path, options)
	}
	return m, nil
}

func (m *Manifest) lockFile() error {
	if err := unix.Flock(int(m.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another command: %w", err)
	}
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	if m.path, err = filepath.EvalSymlinks(joinPath(m.resolver.workingDirectory, m.file.Name())); err != nil {
		return err
	}
	if current, err := os.Stat(m.path); err != nil || !os.SameFile(info, current) {
		return errors.New("replaced by another command; repeat this one")
	}
	m.directory = filepath.Dir(m.path)
	return m.loadState()
}

// GetDirectory returns the directory that holds the manifest.
func (m *Manifest) GetDirectory() string { return m.directory }

// GetMaxLineCount bounds the number of lines of earlier runs.
func (m *Manifest) GetMaxLineCount() int64 { return m.maxLineCount }

// AppendLine records id for a key, or for a path that is absolute or starts in the working directory.
func (m *Manifest) AppendLine(id client.ID, name string) error {
	return m.appender.appendLine(FormatLine(id, m.getRecordedName(name)))
}

func (m *Manifest) getRecordedName(name string) string {
	if m.options.Kind == Keys {
		return name
	}
	return m.getRelativePath(m.resolver.resolveFile(name))
}

// ClaimID reports whether name is the first in this run to claim id. Two names must not take one ambiguous line.
func (m *Manifest) ClaimID(id client.ID, name string) (bool, error) {
	m.claimMutex.Lock()
	defer m.claimMutex.Unlock()
	if owner, found, err := m.claims.FindValue(id.String()); found || err != nil {
		return owner == name, err
	}
	return true, m.claims.AddValue(id.String(), name)
}

// Close syncs and unlocks the files.
func (m *Manifest) Close() error {
	err := errors.Join(m.appender.err, m.sources.syncFile(), m.file.Sync(), vfs.OS.SyncDirectory(m.directory))
	if err == nil {
		err = m.saveTruncatedLines(slices.DeleteFunc(slices.Clone(m.state.Truncated), func(line truncatedLine) bool {
			_, isClaimed, _ := m.claims.FindValue(line.ID.String()) // After an error, the next Open removes the entry.
			return isClaimed
		}))
	}
	return errors.Join(err, m.closeFiles())
}

func (m *Manifest) closeFiles() error {
	return errors.Join(m.sources.closeFiles(), m.fingerprints.closeFiles(), m.byName.Close(), m.byID.Close(), m.byChecksum.Close(), m.claims.Close(), m.file.Close())
}

// lineAppender writes nothing after an error, because the text would complete a partial line.
type lineAppender struct {
	file  *os.File
	mutex sync.Mutex
	err   error
}

func (a *lineAppender) appendLine(line string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err == nil {
		_, a.err = a.file.WriteString(line + "\n")
	}
	return a.err
}
