package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// resolvedDirectory is a result of filepath.EvalSymlinks.
type resolvedDirectory struct{ path, target string }

// joinPath returns path if it is absolute. Unlike filepath.Join, it keeps "..", which may follow a symbolic link.
func joinPath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return directory + string(filepath.Separator) + path
}

func (l manifestLine) hasRelativePath() bool { return l.name != "" && !filepath.IsAbs(l.name) }

// getPath returns the absolute path of the file that l names.
func (l manifestLine) getPath(baseDirectory string) string {
	if path := joinPath(baseDirectory, l.paddedName); l.paddedName != "" && hasChecksum(path, l.fields.Checksum) {
		return path
	}
	return joinPath(baseDirectory, l.name)
}

func (m *manifest) hasUnknownPath(line manifestLine) bool {
	return m.state.BaseDirectory == "" && line.hasRelativePath()
}

// resolvePath returns the same text for all spellings of one directory entry. path is absolute.
func (m *manifest) resolvePath(path string) string {
	directory, name := filepath.Split(path)
	resolved := m.lastDirectory.Load()
	if resolved == nil || resolved.path != directory {
		target, err := filepath.EvalSymlinks(directory)
		if err != nil {
			return path
		}
		resolved = &resolvedDirectory{directory, target}
		m.lastDirectory.Store(resolved)
	}
	return filepath.Join(resolved.target, name)
}

// hasLostFile reports whether the path of line is known not to have its content, or has a file with another identity
// than expectedIdentity, unless that is "". A read error is no proof.
// ambiguity is set if the path cannot be examined, so that an equal file may be either that file or a copy.
func (m *manifest) hasLostFile(line manifestLine, expectedIdentity string) (isLost bool, ambiguity error) {
	if m.hasUnknownPath(line) {
		return false, errcode.InvalidArgument.Errorf(`the directory in which that path starts is unknown; write {"base_directory": "/DIRECTORY"} to %s`,
			quoteIfNeeded(m.getStatePath()))
	}
	path := line.getPath(string(m.state.BaseDirectory))
	if isEqual, err := compareChecksum(path, line.fields.Checksum); isEqual && expectedIdentity != "" {
		identity, err := readFileIdentity(path)
		return err == nil && identity != expectedIdentity, nil
	} else if isEqual || err != nil && !isAbsent(err) {
		return false, nil //nolint:nilerr // An unreadable file exists.
	}
	ambiguity = m.checkMounted(path)
	return ambiguity == nil, ambiguity
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

func hasIdentity(path, expected string) bool {
	identity, err := readFileIdentity(path)
	return err == nil && identity == expected
}

// hasChecksum reports whether path is a readable regular file with the expected checksum.
func hasChecksum(path string, expected uint32) bool {
	isEqual, err := compareChecksum(path, expected)
	return err == nil && isEqual
}

// compareChecksum is false for an empty file, because no photo is empty.
func compareChecksum(path string, expected uint32) (isEqual bool, err error) {
	content, err := readPhotoFile(path)
	return len(content) > 0 && checksum.Compute(content) == expected, err
}

// readPhotoFile returns no content for a file whose type or size no photo has.
func readPhotoFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > needle.MaxContentSize {
		return nil, err
	}
	return os.ReadFile(path)
}
