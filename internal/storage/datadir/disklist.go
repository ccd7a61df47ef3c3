package datadir

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// diskListFile holds a diskList. The host has a copy too, because every configured directory may be lost or drained.
// A drained directory keeps only this file.
var diskListFile = StateFile{Name: "disks", Format: fileheader.Format{Magic: "BELLDISK", Version: 1}}

// diskList is the operator's changes of the configured directories. It tells a start where to look, and proves
// nothing: the directoryRecord of each directory decides whether those that are found may start.
type diskList struct {
	Server clustermap.ServerID `cbor:"1,keyasint"`
	// Entries has absolute paths as keys.
	Entries map[string]diskEntry `cbor:"2,keyasint,omitempty"`
}

type diskEntry struct {
	State diskState `cbor:"1,keyasint"`
	// Version rises with each change, so copies of any age merge.
	Version uint64 `cbor:"2,keyasint"`
}

type diskState uint8

const (
	diskAdded diskState = iota + 1
	diskDraining
	diskDrained
	// diskConfigured ends the drain of a configured directory, which the next start uses only if it is still configured.
	diskConfigured
)

// mergeList ignores the list of another server.
func (l *diskList) mergeList(other diskList) error {
	if other.Server != l.Server {
		return nil
	}
	for path, entry := range other.Entries {
		if entry.State < diskAdded || entry.State > diskConfigured {
			return fmt.Errorf("the file %s has the unknown state %d for %s", diskListFile.Name, entry.State, path)
		}
		if entry.Version > l.Entries[path].Version {
			l.Entries[path] = entry
		}
	}
	return nil
}

// getHostListName needs no identity, which only an added directory may have.
func (s *Set) getHostListName() string { return fmt.Sprintf("%s-%08x", diskListFile.Name, s.location) }

// getInitialList returns a zero list unless d has an intact one.
func (d *Directory) getInitialList() (list diskList) {
	if d.getInitialState(diskListFile).decodeFields(&list) != nil {
		return diskList{}
	}
	return list
}

// loadDiskList appends the added directories to the configured ones, whose state files are loaded, and applies the drains.
func (s *Set) loadDiskList(mounts expectedMounts) error {
	var hostList diskList
	if err := s.readHostFile(s.getHostListName(), diskListFile, &hostList); err != nil {
		return err
	}
	configured := s.ListAll()
	owner, isOwnerOnDisk := findOwner(configured)
	if !isOwnerOnDisk {
		owner = hostList.Server
	}
	list, directories := diskList{Server: owner, Entries: map[string]diskEntry{}}, configured
	err := list.mergeList(hostList)
	// An added directory may name further ones.
	for loaded := configured; len(loaded) > 0 && err == nil; directories = slices.Concat(directories, loaded) {
		for _, directory := range loaded {
			err = errors.Join(err, list.mergeList(directory.getInitialList()))
		}
		loaded = nil
		for _, path := range slices.Sorted(maps.Keys(list.Entries)) {
			if findDirectory(directories, path) == nil && list.Entries[path].State != diskConfigured {
				loaded = append(loaded, s.newDirectory(configuration{Path: path, Index: len(directories) + len(loaded), absolutePath: path}))
			}
		}
		err = errors.Join(err, errors.Join(parallel.Map(loaded, (*Directory).loadStateFiles)...))
	}
	if err != nil {
		return err
	}
	mayBelongToOwner := func(d *Directory) bool {
		return list.Entries[d.absolutePath].State != diskDrained && d.mayBelongTo(owner, mounts)
	}
	if !isOwnerOnDisk && !slices.ContainsFunc(directories[len(configured):], mayBelongToOwner) {
		return nil // All directories of the host's list were wiped, so this is a new server.
	}
	s.diskList = list
	s.directories.Store(&directories)
	for _, directory := range directories {
		switch list.Entries[directory.absolutePath].State {
		case diskDraining:
			// A drain removes the identity only once it is recorded as complete, so a disk without one is a replacement.
			_, err := decodeIdentity(directory.getInitialState)
			directory.isDraining.Store(!errors.Is(err, os.ErrNotExist))
		case diskDrained:
			// A disk that was given up or restored from a backup may have the only copy of a file, so it is drained again.
			if stored, err := decodeIdentity(directory.getInitialState); err == nil && stored.Server == owner {
				directory.isDraining.Store(true)
			} else {
				directory.markDrained()
			}
		}
	}
	return nil
}

// findOwner returns the server that an identity names, or else the list of a drained directory.
func findOwner(directories []*Directory) (owner clustermap.ServerID, found bool) {
	for _, directory := range directories {
		if stored, err := decodeIdentity(directory.getInitialState); err == nil {
			return stored.Server, true
		} else if list := directory.getInitialList(); list.Server != 0 {
			owner = list.Server
		}
	}
	return owner, owner != 0
}

// mayBelongTo reports whether d has the identity of owner, cannot be read, or is not mounted.
func (d *Directory) mayBelongTo(owner clustermap.ServerID, mounts expectedMounts) bool {
	stored, err := decodeIdentity(d.getInitialState)
	if errors.Is(err, os.ErrNotExist) {
		return d.RunOperation(func() error { return d.checkMount(mounts) }) != nil
	}
	return err != nil || stored.Server == owner
}

func findDirectory(directories []*Directory, absolutePath string) *Directory {
	if index := slices.IndexFunc(directories, func(d *Directory) bool { return d.absolutePath == absolutePath }); index >= 0 {
		return directories[index]
	}
	return nil
}

// restoreDiskList ends the alarm of a drained directory that has failed again and the drain of a replaced one, and gives
// the host the merged list. The first probe of each directory replaces an outdated copy.
func (s *Set) restoreDiskList() error {
	if s.diskList.Server = s.ServerID(); len(s.diskList.Entries) == 0 {
		return nil
	}
	for _, directory := range s.ListAll() {
		if directory.IsFailed() && s.diskList.Entries[directory.absolutePath].State == diskDrained {
			directory.isDraining.Store(false)
			directory.markDrained()
		}
		if !directory.IsFailed() && !directory.IsDraining() && s.diskList.Entries[directory.absolutePath].State == diskDraining {
			_ = s.storeServiceState(directory) // The probes repeat a failed write.
		}
	}
	err := s.setState([]StateFile{diskListFile}, s.diskList)
	if err == nil {
		s.storeHostList()
	}
	return err
}

// storeServiceState records that d takes files, unless the list implies that already. It needs changeMutex.
func (s *Set) storeServiceState(d *Directory) error {
	entry, isListed := s.diskList.Entries[d.absolutePath]
	switch {
	case entry.State == diskAdded:
		return nil
	case !d.isConfigured:
		return s.storeDiskState(d, diskAdded)
	case isListed && entry.State != diskConfigured:
		return s.storeDiskState(d, diskConfigured)
	}
	return nil
}

// storeDiskState needs changeMutex. A list that no directory has stored stays in effect, and the probes repeat its write.
func (s *Set) storeDiskState(d *Directory, state diskState) error {
	entries := map[string]diskEntry{}
	maps.Copy(entries, s.diskList.Entries)
	entries[d.absolutePath] = diskEntry{State: state, Version: entries[d.absolutePath].Version + 1}
	s.diskList.Entries = entries
	err := s.WriteState(diskListFile, s.diskList)
	s.storeHostList()
	return err
}

func (s *Set) storeHostList() {
	ctx, cancel := context.WithTimeout(context.Background(), hostWriteTimeout)
	defer cancel()
	if _, err := wait.CallBlocking(ctx, StallTimeout, func() (struct{}, error) {
		s.hostListMutex.Lock()
		defer s.hostListMutex.Unlock()
		return struct{}{}, s.FS.ReplaceHostFile(s.getHostListName(), s.getState(diskListFile).contents)
	}); err != nil {
		s.logger.Warn("cannot record the added and drained directories on the host: set STATE_DIRECTORY to a writable directory", "error", err)
	}
}
