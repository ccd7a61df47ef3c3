package manifest

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// migrate brings the manifest to currentVersion. If isReplaced is set, m.file is no longer the manifest.
//
// The write of the state file commits the migration. Before it, the manifest is unchanged, and a repeat starts again.
// After it, a repeat only installs MANIFEST.pending-migration.
func (m *Manifest) migrate() (isReplaced bool, err error) {
	info, err := m.file.Stat()
	if err != nil {
		return false, err
	}
	if kind := m.getRecordedKind(); kind != "" && kind != m.options.Kind && info.Size() > 0 {
		return false, errcode.InvalidArgument.Errorf("its lines have %s, and this command needs %s; use another manifest", kind, m.options.Kind)
	}
	if m.state.Version != currentVersion || m.state.Kind != m.options.Kind {
		if err := m.writeMigratedFile(); err != nil {
			return false, err
		}
		if err := removeIfPresent(m.path + legacySourcesSuffix); err != nil {
			return false, err
		}
		m.state = state{Version: currentVersion, Kind: m.options.Kind, Truncated: m.state.Truncated}
		if err := m.saveState(); err != nil {
			return false, err
		}
	}
	if err := os.Rename(m.path+migratedSuffix, m.path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, vfs.OS.SyncDirectory(m.directory)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getRecordedKind returns "" if the state file does not show it.
func (m *Manifest) getRecordedKind() Kind {
	switch {
	case m.state.HasExactKeys:
		return Keys
	case m.state.BaseDirectory != "":
		return Paths
	}
	return m.state.Kind
}

// writeMigratedFile leaves no MANIFEST.pending-migration if no line changes.
func (m *Manifest) writeMigratedFile() error {
	if err := removeIfPresent(m.path + migratedSuffix); err != nil {
		return err
	}
	if m.options.Kind == Keys { // The scan rejects a file that is no manifest, before it gets a state file.
		return m.scanLines(func(Line, string) error { return nil })
	}
	base, err := m.selectBaseDirectory()
	if err != nil {
		return err
	}
	otherBases := m.listOtherBases(base)
	_, err = m.rewritePaths(m.path+migratedSuffix, func(line Line) (string, error) {
		if base == "" && !filepath.IsAbs(line.Name) {
			return "", m.newUnknownBaseError(line)
		}
		// 9004693 did not quote the outer spaces of a path.
		if path := joinPath(base, line.paddedName); line.paddedName != line.Name && strings.TrimSpace(line.paddedName) == line.Name && HasChecksum(path, GetChecksum(line.ID)) {
			line.Name = line.paddedName
		}
		path := m.resolver.resolveFile(joinPath(base, line.Name))
		// If the original is gone, put asks for the rename of the file.
		if filepath.IsAbs(line.Name) && m.state.ManifestDirectory == "" && (base == "" || m.options.BaseDirectory != "" && HasChecksum(path, GetChecksum(line.ID))) {
			return path, cmp.Or(m.checkSingleTree(line, path, m.directory), m.checkSingleTree(line, path, cmp.Or(base, "/")))
		}
		// A path at its recorded location follows a manifest that was moved or copied together with its file.
		isAtRecordedLocation := filepath.IsAbs(line.Name) || base == string(m.state.BaseDirectory)
		if !isAtRecordedLocation {
			return path, m.checkSingleBase(line, path, otherBases)
		}
		if relativePath, err := filepath.Rel(string(m.state.ManifestDirectory), path); err == nil {
			if movedPath := filepath.Join(m.directory, relativePath); movedPath != path && HasChecksum(movedPath, GetChecksum(line.ID)) {
				path = movedPath
			}
		}
		return path, nil
	})
	return err
}

// listOtherBases returns the directories that would be the base if the manifest was copied together with the tree of base.
func (m *Manifest) listOtherBases(base string) (directories []string) {
	if m.options.AllowsCopiedTree {
		return nil
	}
	for directory := m.directory; directory != base && !slices.Contains(directories, directory); directory = filepath.Dir(directory) {
		directories = append(directories, directory)
	}
	return append(directories, m.resolver.resolveDirectory("."))
}

// checkSingleBase fails if line also names another file than path from one of otherBases. That file would be uploaded again.
func (m *Manifest) checkSingleBase(line Line, path string, otherBases []string) error {
	for _, base := range otherBases {
		if otherPath := m.resolver.resolveFile(joinPath(base, line.Name)); otherPath != path && HasChecksum(otherPath, GetChecksum(line.ID)) {
			return errcode.InvalidArgument.Errorf("--base gives line %d the path %s, but %s has its content and would be uploaded again; "+
				"pass --base %s to give that file the ID, or else run put with --equal-files=new",
				line.Number, tsv.QuoteIfNeeded(path), tsv.QuoteIfNeeded(otherPath), tsv.QuoteIfNeeded(base))
		}
	}
	return nil
}

// checkSingleTree fails if directory or a parent, which does not contain the absolute path of line, has a copy of
// that file under a suffix of path. The manifest may have been copied with that tree, which would be uploaded again.
func (m *Manifest) checkSingleTree(line Line, path, directory string) error {
	if m.options.AllowsCopiedTree || m.options.isMove {
		return nil
	}
	for newRoot := directory; ; newRoot = filepath.Dir(newRoot) {
		if _, isBelow := cutDirectory(path, newRoot); isBelow {
			return nil
		}
		for oldRoot := filepath.Dir(path); oldRoot != "/"; oldRoot = filepath.Dir(oldRoot) {
			if otherPath := m.resolver.resolveFile(newRoot + path[len(oldRoot):]); otherPath != path && HasChecksum(otherPath, GetChecksum(line.ID)) {
				arguments := tsv.QuoteIfNeeded(oldRoot) + " " + tsv.QuoteIfNeeded(newRoot)
				if m.options.BaseDirectory != "" {
					arguments += " --base " + tsv.QuoteIfNeeded(m.options.BaseDirectory)
				}
				return errcode.InvalidArgument.Errorf("line %d has the path %s, but %s has its content and would be uploaded again; "+
					"run bellstore manifest move %s to give that file the ID, or else run put with --equal-files=new",
					line.Number, tsv.QuoteIfNeeded(path), tsv.QuoteIfNeeded(otherPath), arguments)
			}
		}
	}
}

func (m *Manifest) newUnknownBaseError(line Line) error {
	recordedBase, recordedDirectory := string(m.state.BaseDirectory), string(m.state.ManifestDirectory)
	if relativeBase, err := filepath.Rel(recordedDirectory, recordedBase); err == nil && recordedBase != "" {
		return errcode.InvalidArgument.Errorf("it was written in %s; pass --base %s if its files have moved with it, or else --base %s",
			tsv.QuoteIfNeeded(recordedDirectory), tsv.QuoteIfNeeded(filepath.Join(m.directory, relativeBase)), tsv.QuoteIfNeeded(recordedBase))
	}
	return errcode.InvalidArgument.Errorf("no %s file says where the path of line %d starts; pass --base DIR, so that DIR/%s is that file today",
		stateSuffix, line.Number, tsv.QuoteIfNeeded(line.Name))
}

// selectBaseDirectory returns "" if the directory is unknown.
func (m *Manifest) selectBaseDirectory() (string, error) {
	switch base := m.options.BaseDirectory; {
	case base != "":
		if !isDirectory(base) {
			return "", errcode.InvalidArgument.Errorf("--base %s is not a directory", tsv.QuoteIfNeeded(base))
		}
		return m.resolver.resolveDirectory(base), nil
	case m.state.BaseDirectory != "" && string(m.state.ManifestDirectory) == m.directory:
		return string(m.state.BaseDirectory), nil
	case m.options.GetFileKey != nil: // No match depends on the directory.
		return m.directory, nil
	}
	return "", nil
}
