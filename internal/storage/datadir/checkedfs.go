package datadir

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// CheckedFS opens no file in a locked directory whose path has come to name another one, as after a lazy unmount.
// The disk would lack what is written there, and an old copy under the mount point would pass for the disk.
type CheckedFS struct {
	vfs.FS
	// identities maps the clean path of each locked directory to its result of IdentifyDirectory.
	identities sync.Map
}

func (fs *CheckedFS) recordIdentity(path string) error {
	identity, err := fs.IdentifyDirectory(path)
	if err == nil {
		fs.identities.Store(filepath.Clean(path), identity)
	}
	return err
}

// checkIdentity leaves the error of a path that names nothing to the call that follows.
func (fs *CheckedFS) checkIdentity(path string) error {
	if expected, found := fs.identities.Load(filepath.Clean(path)); found {
		if actual, err := fs.IdentifyDirectory(path); err == nil && actual != expected {
			return fmt.Errorf("directory or mount point %s was unmounted or replaced while in service", path)
		}
	}
	return nil
}

// Create implements vfs.FS.
func (fs *CheckedFS) Create(path string) (vfs.File, error) {
	if err := fs.checkIdentity(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return fs.FS.Create(path)
}

// Open implements vfs.FS.
func (fs *CheckedFS) Open(path string) (vfs.File, error) {
	if err := fs.checkIdentity(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return fs.FS.Open(path)
}

// checkPaths fails if d or a subdirectory is no longer the one that is locked.
func (d *Directory) checkPaths() error {
	for _, subdirectory := range append([]Subdirectory{""}, subdirectories...) {
		if err := d.set.checkedFS.checkIdentity(d.Join(subdirectory, "")); err != nil {
			return err
		}
	}
	return nil
}
