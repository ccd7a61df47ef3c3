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
	reserveSize     = 2 << 20
	// essentialReserveSize is the part that tombstones cannot take, because their number has no bound.
	// It leaves them a share of a reserve of 1 MiB, which a disk that was full before an upgrade cannot grow.
	essentialReserveSize = 512 << 10
	// reserveStepSize is small because a log or a shard may take the released space first.
	reserveStepSize = 32 << 10
)

// RunEssentialWrite is RunOperation for a small, repeatable write that must succeed on a full disk.
// It lends write the inode of the reserve, which the replacement of a file returns.
func (d *Directory) RunEssentialWrite(write func() error) error {
	return d.runWriteWithReserve(0, true, write)
}

// RunEssentialCreation is RunEssentialWrite for a write that adds a file, and so would keep that inode.
func (d *Directory) RunEssentialCreation(write func() error) error {
	return d.runWriteWithReserve(0, false, write)
}

// RunTombstoneWrite is RunEssentialWrite for a write that adds tombstones. It leaves essentialReserveSize bytes of the reserve.
func (d *Directory) RunTombstoneWrite(write func() error) error {
	return d.runWriteWithReserve(essentialReserveSize, false, write)
}

func (d *Directory) runWriteWithReserve(minReserveSize int64, lendsInode bool, write func() error) error {
	return d.RunOperation(func() error {
		hasReleasedSpace, err := false, write()
		for isSpaceError(err) && d.shrinkReserve(minReserveSize) {
			hasReleasedSpace, err = true, write()
		}
		if lendsInode && isSpaceError(err) && d.removeReserve() {
			hasReleasedSpace, err = true, write()
		}
		if hasReleasedSpace {
			// This takes back the released space that write has not used, and so usually ends with ENOSPC.
			_ = d.growReserve(essentialReserveSize)
		}
		return err
	})
}

func (d *Directory) getReservePath() string { return filepath.Join(d.Path, reserveFileName) }

func (d *Directory) shrinkReserve(minSize int64) (hasReleasedSpace bool) {
	d.reserveMutex.Lock()
	defer d.reserveMutex.Unlock()
	file, err := d.set.FS.Open(d.getReservePath())
	if err != nil {
		return false
	}
	defer file.Close()
	size, err := file.Size()
	return err == nil && size > minSize && file.Truncate(max(size-reserveStepSize, minSize)) == nil
}

func (d *Directory) removeReserve() (wasRemoved bool) {
	d.reserveMutex.Lock()
	defer d.reserveMutex.Unlock()
	return d.set.FS.Remove(d.getReservePath()) == nil
}

// fillReserve leaves at least as much space free as it takes.
func (d *Directory) fillReserve() error {
	if err := d.updateUsage(); err != nil || d.usage.Load().FreeBytes < 2*essentialReserveSize {
		return err
	}
	return d.growReserve(min(reserveSize, d.usage.Load().FreeBytes/2))
}

// growReserve keeps the bytes that fit if the disk fills before the reserve has targetSize bytes.
func (d *Directory) growReserve(targetSize int64) (err error) {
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
	if err != nil || size >= targetSize {
		return err
	}
	// A file system that compresses would store zeros in no space.
	filler := make([]byte, targetSize-size)
	_, _ = rand.Read(filler) // crypto/rand.Read never returns an error.
	if _, err := file.WriteAt(filler, size); err != nil {
		return err
	}
	return errors.Join(file.Sync(), d.set.FS.SyncDirectory(d.Path))
}

// createStateFiles stores each absent state file without fields, while the disk has inodes. Its first write could
// otherwise take the inode of the reserve, and would not return it.
func (d *Directory) createStateFiles() error {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	d.expectedMutex.Lock()
	defer d.expectedMutex.Unlock()
	for _, file := range []StateFile{expectedFile, SalvageFile} {
		if !errors.Is(file.readCopy(d.set.FS, d.Path).err, os.ErrNotExist) {
			continue
		}
		contents, err := file.Format.Encode(struct{}{})
		if err == nil {
			err = d.replaceStateFile(file, contents)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
