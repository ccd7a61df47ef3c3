package memfs

import (
	"maps"
	"slices"
	"strings"
)

// Clone returns an independent file system as a killed process leaves it: unsynced changes are
// visible, and a later Crash still drops them.
func (f *FS) Clone() *FS {
	cloned := f.Crash()
	cloned.CopyDirectory(f, "/")
	return cloned
}

// CopyDirectory replaces the tree at path by that of source, which must not be f. Open files keep their old contents.
func (f *FS) CopyDirectory(source *FS, path string) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyInode := func(original *inode) *inode {
		if copies[original] == nil {
			copies[original] = &inode{
				slices.Clone(original.contents), slices.Clone(original.syncedContents), slices.Clone(original.unsyncedChanges), slices.Clone(original.badBlockOffsets),
			}
		}
		return copies[original]
	}
	copyEntries(f.files, source.files, path, copyInode)
	copyEntries(f.syncedFiles, source.syncedFiles, path, copyInode)
	copyEntries(f.directories, source.directories, path, func(exists bool) bool { return exists })
}

// MoveDirectory durably replaces the tree at newPath by that at oldPath, and leaves oldPath empty. Open files move too.
func (f *FS) MoveDirectory(oldPath, newPath string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	moveEntries(f.files, oldPath, newPath)
	moveEntries(f.syncedFiles, oldPath, newPath)
	moveEntries(f.directories, oldPath, newPath)
	f.directories[newPath] = true
}

// ListPaths returns the sorted paths of all files, without calling the hook.
func (f *FS) ListPaths() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.files))
}

// ReadFiles returns a copy of each file's contents by path, without calling the hook.
func (f *FS) ReadFiles() map[string][]byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	files := map[string][]byte{}
	for path, stored := range f.files {
		files[path] = slices.Clone(stored.contents)
	}
	return files
}

// EditFile durably changes a file if it exists, in the page cache too, without calling the hook. edit gets
// the visible contents, and then the synced ones.
func (f *FS) EditFile(path string, edit func(contents []byte) []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stored := f.files[path]; stored != nil {
		stored.contents, stored.syncedContents = edit(stored.contents), edit(stored.syncedContents)
	}
}

// LoseFile durably removes a file without calling the hook.
func (f *FS) LoseFile(path string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.files, path)
	delete(f.syncedFiles, path)
}

func isBelow(path, directory string) bool {
	return strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}

func copyEntries[T any](destination, source map[string]T, directory string, copyValue func(T) T) {
	maps.DeleteFunc(destination, func(path string, _ T) bool { return isBelow(path, directory) })
	for path, value := range source {
		if isBelow(path, directory) {
			destination[path] = copyValue(value)
		}
	}
}

func moveEntries[T any](entries map[string]T, oldPath, newPath string) {
	maps.DeleteFunc(entries, func(path string, _ T) bool { return isBelow(path, newPath) })
	for path, value := range maps.Clone(entries) {
		if isBelow(path, oldPath) {
			entries[newPath+strings.TrimPrefix(path, oldPath)] = value
			delete(entries, path)
		}
	}
}
