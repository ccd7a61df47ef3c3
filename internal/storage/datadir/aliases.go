package datadir

import (
	"errors"
	"fmt"
	"syscall"
)

var errSymbolicLink = errors.New("is a symbolic link, expected a regular file: replace it with its target")

func (d *Directory) acquireLock(path string) error {
	lock, err := d.set.FS.LockDirectory(path)
	if err != nil {
		return err
	}
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	d.locks = append(d.locks, lock)
	return nil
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
	names, err := d.set.FS.ListSymbolicLinks(path)
	if len(names) > 0 {
		return fmt.Errorf("%s %w", d.Join(subdirectory, names[0]), errSymbolicLink)
	}
	return err
}
