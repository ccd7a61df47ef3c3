package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// replacementInterval is the time between two checks of the path of a directory that is out of service.
const replacementInterval = 3 * time.Second

// errOwnFiles means that a path shows a disk that this server has used. Only a start merges its files with their replacements.
var errOwnFiles = errcode.Conflict.Errorf("restart the server to use them, or empty the directory")

// AddDirectory puts the empty directory at path into service, also for later starts. For a directory in service it
// only ends a drain.
func (s *Set) AddDirectory(path string) (*Directory, error) {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	previous, err := s.Find(path)
	switch {
	case err == nil && !previous.IsFailed():
		return previous, s.cancelDrain(previous)
	case err == nil:
		return s.admitNewDisk(previous.configuration)
	case !filepath.IsAbs(path):
		return nil, errcode.InvalidArgument.Errorf("path %q is relative, expected an absolute path on the server", path)
	}
	config := configuration{Path: filepath.Clean(path), Index: len(s.ListAll()), absolutePath: filepath.Clean(path)}
	if err := s.checkUnusedPath(config); err != nil {
		return nil, errcode.InvalidArgument.Errorf("%v", err)
	}
	return s.admitNewDisk(config)
}

// Find returns the directory that has path, as configured or in its absolute form.
func (s *Set) Find(path string) (*Directory, error) {
	for _, directory := range s.ListAll() {
		if path != "" && slices.Contains([]string{filepath.Clean(directory.Path), directory.absolutePath}, filepath.Clean(path)) {
			return directory, nil
		}
	}
	return nil, errcode.InvalidArgument.Errorf("the server has no data directory %q", path)
}

// checkUnusedPath refuses a mistyped path, which holds other files or is inside a data directory.
func (s *Set) checkUnusedPath(config configuration) error {
	for _, other := range s.ListAll() {
		if !other.IsDrained() && strings.HasPrefix(config.Path, other.absolutePath+"/") {
			return fmt.Errorf("%s is inside data directory %s, and must be separate", config.Path, other.Path)
		}
	}
	return s.newDirectory(config).RunOperation(func() error {
		names, err := s.FS.ListDirectory(config.Path)
		if err != nil {
			return fmt.Errorf("%w; create the directory for the user of the server", err)
		}
		if names = slices.DeleteFunc(names, isDataDirectoryEntry); len(names) > 0 {
			return fmt.Errorf("directory %s is not empty: it has %q", config.Path, names[0])
		}
		return nil
	})
}

// isDataDirectoryEntry reports whether a new file system, a drain or an interrupted addition may leave name.
func isDataDirectoryEntry(name string) bool {
	name = strings.TrimSuffix(name, vfs.TemporarySuffix)
	return slices.Contains([]string{"lost+found", overrideFileName, reserveFileName, probeFileName, writeCountsFile.Name}, name) || strings.HasPrefix(name, idFilePrefix) ||
		slices.Contains(subdirectories, Subdirectory(name)) || slices.ContainsFunc(stateFiles, func(file StateFile) bool { return file.Name == name })
}

// watchReplacements uses each new disk that appears at the path of a failed directory, or of a configured one that is drained.
func (s *Set) watchReplacements(ctx context.Context) {
	for wait.Sleep(ctx, replacementInterval) {
		for _, directory := range s.ListAll() {
			if directory.IsFailed() && directory.isProbing.CompareAndSwap(false, true) {
				s.startTask(func() {
					defer directory.isProbing.Store(false)
					directory.replacementErr.Store(new(s.replaceDirectory(directory)))
				})
			}
		}
	}
}

// GetReplacementError returns why no new disk is in service at the path of d, or nil before the first attempt.
func (d *Directory) GetReplacementError() error {
	if err := d.replacementErr.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Set) replaceDirectory(old *Directory) error {
	if err := old.releasePath(); err != nil || old.IsDrained() && !old.isConfigured {
		return err
	}
	// A disk that hangs must not hold changeMutex, so the usual refusals precede it.
	wasDrained, candidate := old.IsDrained(), s.newDirectory(old.configuration)
	if err := candidate.RunOperation(func() error { return candidate.checkNoVolumeFiles(wasDrained) }); err != nil {
		return err
	}
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	if !slices.Contains(s.ListAll(), old) || old.IsDrained() != wasDrained {
		return nil
	}
	_, err := s.admitNewDisk(old.configuration)
	return err
}

// releasePath unlocks a directory that is out of service, so that its disk can be unmounted. It fails while an
// operation could still write to the path.
func (d *Directory) releasePath() error {
	for deadline := time.Now().Add(StallTimeout); d.operationCount.Load() > 0; time.Sleep(StallTimeout / 10) {
		if time.Now().After(deadline) {
			return errcode.Unavailable.Errorf("an operation on %s has not returned", d.Path)
		}
	}
	d.set.RecordFiles(Journals, nil) // The directory cannot start alone once the host's record omits it.
	_ = d.releaseLocks()             // A descriptor is closed even if its call fails.
	return nil
}

// checkNoVolumeFiles accepts an existing directory with no identity or that of this server. With isBlankRequired, it
// also refuses the state files that a drained disk may keep.
func (d *Directory) checkNoVolumeFiles(isBlankRequired bool) error {
	fs := d.set.checkedFS.FS // The path may name another directory than the one that was locked.
	names, err := fs.ListDirectory(d.Path)
	if err != nil {
		return err
	}
	stored, err := decodeIdentity(func(file StateFile) stateCopy { return file.readCopy(fs, d.Path) })
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return err
	case err == nil && stored.Server != d.set.ServerID():
		return errcode.Conflict.Errorf("directory %s belongs to server %s", d.Path, stored.getCurrentID())
	case isBlankRequired && (err == nil || slices.Contains(names, diskListFile.Name)):
		return errcode.Conflict.Errorf("directory %s is still the drained one", d.Path)
	}
	path, listErr := d.FindVolumeFile()
	switch {
	case path != "" && err == nil:
		return fmt.Errorf("directory %s has files of this server, such as %s: %w", d.Path, filepath.Base(path), errOwnFiles)
	case path != "":
		return errcode.Conflict.Errorf("directory %s has files of volumes, such as %s, but no %s file", d.Path, filepath.Base(path), identityFile.Name)
	}
	return listErr
}

// admitNewDisk needs changeMutex. It changes no record unless the path has an empty, mounted and writable directory.
func (s *Set) admitNewDisk(config configuration) (*Directory, error) {
	previous := findDirectory(s.ListAll(), config.absolutePath)
	if previous != nil {
		if err := previous.releasePath(); err != nil {
			return nil, err
		}
	}
	added := s.newDirectory(config)
	added.IsNew = true
	if err := s.openNewDisk(added); err != nil {
		return nil, errors.Join(err, added.releaseLocks())
	}
	// The list precedes the records that name the directory, so that a start after a crash finds it.
	if err := s.storeServiceState(added); err != nil {
		s.logger.Warn("no other directory has stored the list of added directories", "error", err)
	}
	err := s.recordNewDisk(added)
	if err != nil {
		added.MarkFailed(err) // RecordFiles takes its ID out of the other sets.
	}
	if s.publishDirectory(previous, added); err == nil {
		s.logger.Info("new data directory is in service", "path", added.Path)
		_ = s.storeServiceState(added) // It has its ID only now. The probes repeat a failed write.
		added.runProbe()               // It stores the state files that have changed since copyStateFiles.
	}
	s.RecordFiles(Journals, nil)
	return added, err
}

func (s *Set) openNewDisk(d *Directory) error {
	mounts, err := s.readHostMounts()
	if err != nil {
		return err
	}
	// The list is not that of d, which therefore cannot pass for a copy of an unmounted disk.
	mounts.stored = map[*Directory][]string{nil: s.expected.listMountPoints()}
	checkDisk := func() error { return cmp.Or(d.checkMount(mounts), d.checkNoVolumeFiles(false)) }
	if err := d.RunOperation(func() error {
		if err := checkDisk(); err != nil {
			return err
		}
		// A disk may have been mounted or unmounted before the lock.
		if err := cmp.Or(d.acquireLock(d.Path), checkDisk()); err != nil {
			return err
		}
		for _, runStep := range []func() error{d.createSubdirectories, d.prepareSubdirectories, d.createOwnerFiles, d.probeWrites} {
			if err := runStep(); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return s.checkAliases(append(s.List(), d))
}

// recordNewDisk makes the writes of a start with added and the directories in service. Meanwhile
// added takes no file and the host does not name it, so concurrent confirmations rely only on the others.
func (s *Set) recordNewDisk(added *Directory) error {
	directories := append(s.List(), added)
	present, host := make([]directoryRecord, len(directories)), directorySet{Token: s.host.getToken()}
	for index, directory := range directories {
		present[index] = s.expected.getRecord(directory)
		host.IDs = append(host.IDs, present[index].ID)
	}
	plan := planStart(present, host, newRandomValue)
	for index, directory := range directories {
		if record, found := plan.introductions[index]; found {
			s.expected.setRecord(directory, record)
			if err := cmp.Or(directory.storeRecord(), directory.storeIDFile()); err != nil {
				return err
			}
		}
	}
	if err := added.RunEssentialWrite(added.copyStateFiles); err != nil {
		return err
	}
	for index, directory := range directories {
		s.expected.setRecord(directory, plan.records[index])
	}
	if err := errors.Join(parallel.Map(directories, (*Directory).storeRecord)...); err != nil {
		return err
	}
	s.host.enable(plan.records[0].Set.Token)
	return nil
}

// copyStateFiles gives a new directory the state files other than expectedFile, the identity first.
func (d *Directory) copyStateFiles() error {
	for _, file := range stateFiles {
		if contents := d.set.getState(file).contents; contents != nil {
			if err := d.replaceStateFile(file, contents); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishDirectory needs changeMutex. previous may be nil.
func (s *Set) publishDirectory(previous, added *Directory) {
	directories := slices.Clone(s.ListAll())
	if index := slices.Index(directories, previous); index >= 0 {
		directories[index] = added
	} else {
		directories = append(directories, added)
	}
	s.directories.Store(&directories)
}
