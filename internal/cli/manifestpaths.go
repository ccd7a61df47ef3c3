package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// resolvedDirectory is a result of filepath.EvalSymlinks.
type resolvedDirectory struct{ path, target string }

// selectBaseDirectory keeps the recorded base directory while it exists and a line depends on it. Otherwise the
// working directory becomes the base, unless there are relative paths and none of them has its content there.
func (m *manifest) selectBaseDirectory() error {
	recorded := string(m.state.BaseDirectory)
	if recorded == m.workingDirectory {
		return nil
	}
	_, statErr := os.Stat(recorded)
	isUnknown := false
	scanner := m.newScanner()
	for scanner.Scan() {
		line, err := parseManifestLine(scanner.Text())
		if err != nil || line.name == "" || filepath.IsAbs(line.name) {
			continue
		}
		if !isAbsent(statErr) {
			return nil
		}
		if isUnknown = !hasChecksum(line.name, line.fields.Checksum) && !hasChecksum(line.paddedName, line.fields.Checksum); !isUnknown {
			break
		}
	}
	if m.state.BaseDirectory = ""; !isUnknown {
		m.state.BaseDirectory = quotedText(m.workingDirectory)
	}
	return scanner.Err()
}

// joinPath returns path if it is absolute. Unlike filepath.Join, it keeps "..", which may follow a symbolic link.
func joinPath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return directory + string(filepath.Separator) + path
}

// getLinePath returns the absolute path of the file that line names.
func (m *manifest) getLinePath(line manifestLine) string {
	directory := cmp.Or(string(m.state.BaseDirectory), m.workingDirectory)
	if path := joinPath(directory, line.paddedName); line.paddedName != "" && hasChecksum(path, line.fields.Checksum) {
		return path
	}
	return joinPath(directory, line.name)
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

// hasLostFile reports whether the path of line is known not to have its content. A read error is no proof.
func (m *manifest) hasLostFile(line manifestLine) bool {
	if m.state.BaseDirectory == "" && !filepath.IsAbs(line.name) {
		return false
	}
	isEqual, err := compareChecksum(m.getLinePath(line), line.fields.Checksum)
	return !isEqual && (err == nil || isAbsent(err))
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

// hasChecksum reports whether path is a readable regular file with the expected checksum.
func hasChecksum(path string, expected uint32) bool {
	isEqual, err := compareChecksum(path, expected)
	return err == nil && isEqual
}

// compareChecksum is false for an empty file, because no photo is empty.
func compareChecksum(path string, expected uint32) (isEqual bool, err error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > needle.MaxContentSize {
		return false, err
	}
	content, err := os.ReadFile(path)
	return len(content) > 0 && checksum.Compute(content) == expected, err
}
