package cli

import (
	"bufio"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// parseLegacyKey returns the key that earlier releases stored for an input line: they read a quoted cell as a
// Go literal, and trimmed the result.
func parseLegacyKey(text string) string {
	cell, _, _ := strings.Cut(text, "\t")
	return strings.TrimSpace(unquoteIfNeeded(strings.TrimSpace(cell)))
}

// needsSource reports whether a line with name may have been written for another key, so that only the sourceTable
// says which key has its ID. A Go literal may be a key with a backslash that a spreadsheet has quoted.
func (m *manifest) needsSource(name string) bool {
	return m != nil && (!m.state.HasExactKeys || quoteName(name) != name)
}

// hasOtherSpellings reports whether an earlier release or a spreadsheet may have written another name for key.
func hasOtherSpellings(key string) bool {
	return quoteName(key) != key || strings.ContainsAny(key, `"\`)
}

// findKeyID returns the ID that is known to belong to key, or zero.
func (m *manifest) findKeyID(key string) (client.ID, error) {
	id, found, err := m.findByName(key, 0, "")
	if !found || err != nil {
		return client.ID{}, err
	}
	if _, isUnconfirmed := m.findUnconfirmed(key, id); isUnconfirmed || !m.needsSource(key) {
		return id, nil
	}
	// If source has no other spelling, the user has written key into its line.
	if source, err := m.sources.findSource(id); source != key && (source == "" || hasOtherSpellings(source)) {
		return client.ID{}, err
	}
	return id, nil
}

// listCandidateLines returns the lines that may have been written for key, and whose IDs belong to no other key.
// The lines with the name key come first, newest first.
func (m *manifest) listCandidateLines(key, legacyKey string) (candidates []manifestLine, err error) {
	if m == nil {
		return nil, nil
	}
	names := []string{key, unquoteManifestCell(`"` + strings.ReplaceAll(key, `"`, `""`) + `"`)}
	if !m.state.HasExactKeys {
		names = append(names, legacyKey)
	}
	for index, name := range names {
		if !m.needsSource(name) || slices.Contains(names[:index], name) {
			continue
		}
		if _, err := m.byName.searchLines(name, func(location lineRange) (lineVerdict, error) {
			line, err := m.readLine(location)
			if err != nil || line.name != name {
				return lineVerdict{}, err
			}
			source, sourceErr := m.sources.findSource(line.id)
			isSuperseded, err := m.hasLaterKey(line.id, name)
			if source == key || source == "" && !isSuperseded {
				candidates = append(candidates, line)
			}
			return lineVerdict{}, errors.Join(sourceErr, err)
		}); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// hasLaterKey reports whether the last line with id has another key. key may then be only the legacy spelling of that one.
func (m *manifest) hasLaterKey(id client.ID, key string) (bool, error) {
	if m.byID == nil {
		return false, nil
	}
	var last manifestLine
	found, err := m.byID.searchLines(id.String(), func(location lineRange) (verdict lineVerdict, err error) {
		last, err = m.readLine(location)
		return lineVerdict{isMatch: last.id == id}, err
	})
	return found && last.name != key, err
}

// findUnconfirmed returns the unconfirmed line with key and listedID. If listedID is zero, it returns a line with
// key that was removed from the manifest.
func (m *manifest) findUnconfirmed(key string, listedID client.ID) (unconfirmedLine, bool) {
	if m == nil {
		return unconfirmedLine{}, false
	}
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	for _, line := range m.state.Unconfirmed {
		if string(line.Key) == key && (line.ID == listedID || listedID == client.ID{} && line.URLDigest == "") {
			return line, true
		}
	}
	return unconfirmedLine{}, false
}

// addUnconfirmed must precede the change of the manifest, so that a crash between them loses nothing.
func (m *manifest) addUnconfirmed(line unconfirmedLine) error {
	if m == nil {
		return nil
	}
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	if slices.Contains(m.state.Unconfirmed, line) {
		return nil
	}
	m.state.Unconfirmed = append(slices.DeleteFunc(m.state.Unconfirmed, func(other unconfirmedLine) bool { return other.ID == line.ID }), line)
	return m.saveState()
}

// removeUnconfirmed first syncs the manifest, which may have got the line back.
func (m *manifest) removeUnconfirmed(lines ...unconfirmedLine) error {
	if err := m.file.Sync(); err != nil {
		return err
	}
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	m.state.Unconfirmed = slices.DeleteFunc(m.state.Unconfirmed, func(line unconfirmedLine) bool { return slices.Contains(lines, line) })
	return m.saveState()
}

// removeSupersededLines rewrites the manifest without the unconfirmed lines whose keys have got another ID.
// It replaces the file, so nothing may be appended afterwards.
func (m *manifest) removeSupersededLines() error {
	superseded, err := m.listSupersededLines()
	if err != nil || len(superseded) == 0 {
		return err
	}
	replacement, err := renameio.NewPendingFile(m.path, renameio.WithTempDir(filepath.Dir(m.path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer replacement.Cleanup() //nolint:errcheck // It only removes the temporary file after another error.
	scanner, writer := m.newScanner(), bufio.NewWriter(replacement)
	for scanner.Scan() {
		line, _ := parseManifestLine(scanner.Text())
		if !slices.ContainsFunc(superseded, func(other unconfirmedLine) bool { return other.ID == line.id && string(other.Key) == line.name }) {
			_, _ = writer.Write(scanner.Bytes()) // Flush reports the error.
		}
	}
	if err := errors.Join(scanner.Err(), writer.Flush()); err != nil {
		return err
	}
	// The duplicate descriptor keeps the replacement locked until the state is saved.
	descriptor, err := unix.Dup(int(replacement.Fd()))
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.Flock(descriptor, unix.LOCK_EX); err != nil {
		return err
	}
	if err := errors.Join(replacement.CloseAtomicallyReplace(), vfs.OS.SyncDirectory(filepath.Dir(m.path))); err != nil {
		return err
	}
	return m.removeUnconfirmed(superseded...)
}

func (m *manifest) listSupersededLines() ([]unconfirmedLine, error) {
	if len(m.state.Unconfirmed) == 0 {
		return nil, nil
	}
	lastIDs := map[string]client.ID{}
	for _, line := range m.state.Unconfirmed {
		lastIDs[string(line.Key)] = line.ID
	}
	scanner := m.newScanner()
	for scanner.Scan() {
		line, err := parseManifestLine(scanner.Text())
		if _, found := lastIDs[line.name]; found && err == nil && hasLineEnd(scanner.Text()) {
			lastIDs[line.name] = line.id
		}
	}
	isCurrent := func(line unconfirmedLine) bool { return lastIDs[string(line.Key)] == line.ID }
	return slices.DeleteFunc(slices.Clone(m.state.Unconfirmed), isCurrent), scanner.Err()
}
