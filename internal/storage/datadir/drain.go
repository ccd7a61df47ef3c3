package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

var errDrained = errors.New("the directory is drained")

// IsDraining reports whether d is in service, but must take no new file.
func (d *Directory) IsDraining() bool { return d.isDraining.Load() && !d.IsFailed() }

// IsDrained reports whether d has left service at the operator's request. IsFailed is then true too.
func (d *Directory) IsDrained() bool { return d.isDrained.Load() }

// IsRemovable reports whether d is drained, also for later starts, and no longer uses its disk.
func (d *Directory) IsRemovable() bool { return d.IsDrained() && !d.isDraining.Load() }

func (d *Directory) markDrained() {
	d.isDrained.Store(true)
	d.MarkFailed(errDrained)
}

// StartDrain durably stops new files in d. A failed directory is drained at once, and its files count as lost.
func (s *Set) StartDrain(d *Directory) error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	switch {
	case !slices.Contains(s.ListAll(), d):
		return errcode.Conflict.Errorf("data directory %s has just been replaced", d.Path)
	case d.IsDrained():
		return nil
	case !slices.ContainsFunc(s.ListAll(), func(other *Directory) bool { return other != d && other.Accepts(Shards) }):
		return errcode.Conflict.Errorf("no other data directory than %s can take shards: add one, or drain the whole server", d.Path)
	}
	if d.isDraining.Store(true); d.IsFailed() {
		defer d.isDraining.Store(false)
		return s.removeDirectory(d)
	}
	return s.storeDiskState(d, diskDraining)
}

// cancelDrain needs changeMutex.
func (s *Set) cancelDrain(d *Directory) error {
	if !d.isDraining.Swap(false) {
		return nil
	}
	return s.storeServiceState(d)
}

// FinishDrain takes a draining directory out of service, unless it returns the path of a file that remains.
// A file that is created at that moment is lost, as if the directory had failed.
func (s *Set) FinishDrain(d *Directory) (remainingPath string, err error) {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	var path string // It is read only if the operation has returned.
	if err := d.RunOperation(func() (err error) {
		path, err = d.FindVolumeFile()
		if path == "" {
			// A power loss must not bring removed files back to a disk that has lost its identity.
			err = errors.Join(err, d.syncDirectories())
		}
		return errors.Join(err, d.checkPresence())
	}); err != nil {
		return "", err
	}
	if path != "" || !d.IsDraining() {
		return path, nil
	}
	if !slices.ContainsFunc(s.List(), func(other *Directory) bool { return other.Accepts(Shards) }) {
		return "", errcode.Conflict.Errorf("no other data directory than %s is in service", d.Path)
	}
	defer d.isDraining.Store(false)
	if err := s.removeDirectory(d); err != nil {
		return "", err
	}
	eraser := s.newDirectory(d.configuration)
	if err := eraser.RunOperation(eraser.eraseState); err != nil {
		s.logger.Warn("cannot remove the state files of a drained directory", "path", d.Path, "error", err)
	}
	return "", d.releaseLocks()
}

// removeDirectory needs changeMutex. The records omit d before the list does, so no start that skips d needs it.
func (s *Set) removeDirectory(d *Directory) error {
	d.markDrained()
	s.RecordFiles(Journals, nil)
	s.logger.Info("data directory is drained, and its disk can be removed", "path", d.Path)
	return s.storeDiskState(d, diskDrained)
}

// eraseState leaves only diskListFile and the empty subdirectories, so that any server can add the directory.
func (d *Directory) eraseState() error {
	if err := d.replaceStateFile(diskListFile, d.set.getState(diskListFile).contents); err != nil {
		return err
	}
	names, err := d.listIDFiles()
	names = append(names, identityFile.Name, identityBackupFile.Name, expectedFile.Name, PeersFile.Name, SalvageFile.Name, writeCountsFile.Name, reserveFileName)
	for _, subdirectory := range subdirectories {
		names = append(names, filepath.Join(string(subdirectory), d.set.getOwnerFileName()))
	}
	for _, name := range names {
		if removeErr := d.set.FS.Remove(filepath.Join(d.Path, name)); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return errors.Join(err, d.syncDirectories())
}

func (d *Directory) syncDirectories() (err error) {
	for _, subdirectory := range append([]Subdirectory{""}, subdirectories...) {
		err = errors.Join(err, d.set.FS.SyncDirectory(d.Join(subdirectory, "")))
	}
	return err
}
