package datadir

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// The reserve is a file without meaning that holds space. A server must persist a new epoch before it
// may drop a file, so a full disk without a reserve could never be emptied.
const (
	reserveFileName = "reserve"
	reserveSize     = 1 << 20
	// reserveStepSize is small because a log or a shard may take the released space first.
	reserveStepSize = 32 << 10
)

// RunEssentialWrite is RunOperation for a small, repeatable write that must succeed on a full disk.
func (d *Directory) RunEssentialWrite(write func() error) error {
	return d.RunOperation(func() error {
		err := write()
		for isSpaceError(err) && d.shrinkReserve() {
			err = write()
		}
		return err
	})
}

func (d *Directory) getReservePath() string { return filepath.Join(d.Path, reserveFileName) }

func (d *Directory) shrinkReserve() (hasReleasedSpace bool) {
	d.reserveMutex.Lock()
	defer d.reserveMutex.Unlock()
	file, err := d.set.FS.Open(d.getReservePath())
	if err != nil {
		return false
	}
	defer file.Close()
	size, err := file.Size()
	return err == nil && size > 0 && file.Truncate(max(size-reserveStepSize, 0)) == nil
}

// fillReserve leaves at least as much space free as it takes.
func (d *Directory) fillReserve() (err error) {
	if err := d.updateUsage(); err != nil || d.usage.Load().FreeBytes < 2*reserveSize {
		return err
	}
	d.reserveMutex.Lock()
	defer d.reserveMutex.Unlock()
	file, err := d.set.FS.Open(d.getReservePath())
	if errors.Is(err, os.ErrNotExist) {
		file, err = d.set.FS.Create(d.getReservePath())
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil || size >= reserveSize {
		return err
	}
	// A file system that compresses would store zeros in no space.
	filler := make([]byte, reserveSize-size)
	_, _ = rand.Read(filler) // crypto/rand.Read never returns an error.
	if _, err := file.WriteAt(filler, size); err != nil {
		return err
	}
	return errors.Join(file.Sync(), d.set.FS.SyncDirectory(d.Path))
}
