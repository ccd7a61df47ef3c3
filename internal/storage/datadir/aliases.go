package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

var (
	errSymbolicLink = errors.New("is a symbolic link, expected a regular file: replace it with its target")
	errMountPoint   = errors.New("is a mount point, expected a regular file: replace it with a copy of its source")
	errSharedFiles  = errors.New("shows the files of data directory")
)

// aliasProbePrefix starts the name of an empty file that shows in which subdirectories a new file appears.
const aliasProbePrefix = "alias-probe-"

func (d *Directory) acquireLock(path string) error {
	lock, err := d.set.FS.LockDirectory(path)
	if err != nil {
		return err
	}
	d.set.mutex.Lock()
	d.locks = append(d.locks, lock)
	d.set.mutex.Unlock()
	return d.set.checkedFS.recordIdentity(path)
}

func (d *Directory) releaseLocks() (err error) {
	d.set.mutex.Lock()
	locks := d.locks
	d.locks = nil
	d.set.mutex.Unlock()
	for _, lock := range locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// claimSubdirectory fails if a file of subdirectory may have a second path in any data directory. The two paths would
// count as two copies, and the removal of the surplus one would erase both.
func (d *Directory) claimSubdirectory(subdirectory Subdirectory) error {
	path := d.Join(subdirectory, "")
	// The lock belongs to the inode, so it also conflicts with one that this process has taken through another path.
	if err := d.acquireLock(path); errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("%s is shared with another data directory or subdirectory, as by a symbolic link or a bind mount, and must be separate: %w", path, syscall.EWOULDBLOCK)
	} else if err != nil {
		return err
	}
	mounts, _ := d.set.FS.GetMounts(path) // checkMount reports the error.
	for _, mountPoint := range mounts.Mounted {
		if filepath.Dir(mountPoint) == mounts.Path {
			return fmt.Errorf("%s %w", mountPoint, errMountPoint)
		}
	}
	names, err := d.set.FS.ListSymbolicLinks(path)
	if len(names) > 0 {
		return fmt.Errorf("%s %w", d.Join(subdirectory, names[0]), errSymbolicLink)
	}
	return err
}

// checkAliases fails if a new file of one directory appears in another. Unlike a lock, that finds a view with its own
// inodes, as of FUSE or NFS. It skips a subdirectory that takes no file.
func (s *Set) checkAliases(directories []*Directory) error {
	if len(directories) < 2 {
		return nil
	}
	getProbeName := func(d *Directory) string {
		return fmt.Sprint(aliasProbePrefix, slices.Index(directories, d), vfs.TemporarySuffix)
	}
	runInSubdirectories := func(operation func(d *Directory, subdirectory Subdirectory) error) error {
		return errors.Join(parallel.Map(directories, func(d *Directory) error {
			return d.RunOperation(func() (err error) {
				for _, subdirectory := range subdirectories {
					err = errors.Join(err, operation(d, subdirectory))
				}
				return err
			})
		})...)
	}
	// The next start removes a file that stays, and the write probes report a failed disk.
	defer func() {
		_ = runInSubdirectories(func(d *Directory, subdirectory Subdirectory) error {
			return s.FS.Remove(d.Join(subdirectory, getProbeName(d)))
		})
	}()
	_ = runInSubdirectories(func(d *Directory, subdirectory Subdirectory) error {
		file, err := s.FS.Create(d.Join(subdirectory, getProbeName(d)))
		if err != nil {
			return err
		}
		return file.Close()
	})
	err := runInSubdirectories(func(d *Directory, subdirectory Subdirectory) error {
		names, _ := d.ListFiles(subdirectory) // WalkFiles handles a failed listing.
		for _, other := range directories {
			if other != d && slices.Contains(names, getProbeName(other)) {
				return fmt.Errorf("%s %w %s, and must be separate", d.Join(subdirectory, ""), errSharedFiles, other.Path)
			}
		}
		return nil
	})
	if errors.Is(err, errSharedFiles) {
		return err
	}
	return nil
}
