package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxCachedDirectoryCount exceeds the number of directories whose lines interleave in a manifest.
const maxCachedDirectoryCount = 4096

// pathResolver gives one absolute path to all spellings of a directory entry. It is safe for concurrent use.
type pathResolver struct {
	workingDirectory string
	mutex            sync.Mutex
	directories      map[string]string
}

func newPathResolver() (*pathResolver, error) {
	workingDirectory, err := os.Getwd()
	return &pathResolver{workingDirectory: workingDirectory, directories: map[string]string{}}, err
}

// joinPath returns path if it is absolute. Unlike filepath.Join, it keeps "..", which may follow a symbolic link.
func joinPath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return directory + "/" + path
}

// resolveFile follows the symbolic links in all but the last component, as far as the directories exist.
func (r *pathResolver) resolveFile(path string) string {
	directory, name := filepath.Split(joinPath(r.workingDirectory, path))
	return filepath.Join(r.resolveDirectory(directory), name)
}

// resolveDirectory also follows a link in the last component.
func (r *pathResolver) resolveDirectory(path string) string {
	r.mutex.Lock()
	target, found := r.directories[path]
	r.mutex.Unlock()
	if found {
		return target
	}
	target, err := filepath.EvalSymlinks(joinPath(r.workingDirectory, path))
	if err != nil {
		target = r.resolveFile(strings.TrimRight(path, "/"))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.directories) >= maxCachedDirectoryCount {
		clear(r.directories)
	}
	r.directories[path] = target
	return target
}

// resolveLine resolves the path again, because a directory may have been replaced by a link to its new location.
func (m *Manifest) resolveLine(line Line) string {
	return m.resolver.resolveFile(joinPath(m.directory, line.Name))
}

func (m *Manifest) getRelativePath(resolvedPath string) string {
	relativePath, _ := filepath.Rel(m.directory, resolvedPath) // Both are absolute.
	return relativePath
}

// cutDirectory returns path relative to directory, if it is that directory or lies below it.
func cutDirectory(path, directory string) (relativePath string, isBelow bool) {
	relativePath, err := filepath.Rel(directory, path)
	return relativePath, err == nil && filepath.IsLocal(relativePath)
}

// ReadPhotoFile returns nil for a file that is unreadable, or whose type or size no photo has.
func ReadPhotoFile(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > needle.MaxContentSize {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil
	}
	return content
}

// HasChecksum is false for an empty file, because no photo is empty.
func HasChecksum(path string, expected uint32) bool {
	content := ReadPhotoFile(path)
	return len(content) > 0 && checksum.Compute(content) == expected
}
