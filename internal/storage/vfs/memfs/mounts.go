package memfs

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// SetMounted changes whether path is a mount point. It moves no file, and its effect survives a crash.
func (f *FS) SetMounted(path string, isMounted bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if delete(f.mountPoints, path); isMounted {
		f.mountPoints[path] = true
	}
}

// GetMounts implements vfs.FS. It does not call the hook.
func (f *FS) GetMounts(path string) (vfs.Mounts, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return vfs.Mounts{Path: filepath.Clean(path), Mounted: slices.Sorted(maps.Keys(f.mountPoints))}, nil
}

// IdentifyDirectory implements vfs.FS by the length of the mount point of path. It does not call the hook.
func (f *FS) IdentifyDirectory(path string) (vfs.DirectoryIdentity, error) {
	mounts, err := f.GetMounts(path)
	return vfs.DirectoryIdentity{Device: uint64(len(mounts.FindMountPoint(mounts.Mounted)))}, err
}

// ListExpectedMountPoints implements vfs.FS. It does not call the hook.
func (f *FS) ListExpectedMountPoints() ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.recordedMountPoints)), nil
}

// RecordMountPoint implements vfs.FS. It does not call the hook.
func (f *FS) RecordMountPoint(mountPoint string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.recordedMountPoints[mountPoint] = true
	return nil
}

// SetHostName sets the result of GetHostName, which survives a crash.
func (f *FS) SetHostName(name string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hostName = name
}

// GetHostName implements vfs.FS. It does not call the hook.
func (f *FS) GetHostName() (string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hostName, nil
}

// ReadHostFile implements vfs.FS. It does not call the hook.
func (f *FS) ReadHostFile(name string) ([]byte, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	contents, found := f.hostFiles[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(contents), nil
}

// ReplaceHostFile implements vfs.FS. It does not call the hook.
func (f *FS) ReplaceHostFile(name string, contents []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hostFiles[name] = slices.Clone(contents)
	return nil
}

// ListHostFiles implements vfs.FS. It does not call the hook.
func (f *FS) ListHostFiles() ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.hostFiles)), nil
}
