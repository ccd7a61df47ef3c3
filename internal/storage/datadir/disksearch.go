package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// diskSearch is what a start finds of one server: its merged list, and the configured and the listed directories.
type diskSearch struct {
	list        diskList
	directories []*Directory
}

// loadDiskList appends the added directories to the configured ones, whose state files are loaded, and applies the drains.
func (s *Set) loadDiskList(mounts expectedMounts) error {
	hostLists, err := s.readHostLists()
	if err != nil {
		return err
	}
	var search diskSearch
	if owner := findOwner(s.ListAll()); owner != 0 {
		search, err = s.searchDisks(owner, hostLists)
	} else {
		search, err = s.searchHostLists(hostLists, mounts)
	}
	if err != nil || search.list.Server == 0 || s.options.AcceptsMissingDirectories && !search.hasIdentity() {
		return err
	}
	search.followDisks()
	s.diskList = search.list
	s.directories.Store(&search.directories)
	for index, directory := range search.directories {
		directory.Index = index
		directory.applyDiskState(search.list.Entries[directory.absolutePath].State, search.list.Server)
	}
	return nil
}

// findOwner returns the server that an identity names, or else the list of a drained directory, or zero.
func findOwner(directories []*Directory) (owner clustermap.ServerID) {
	for _, directory := range directories {
		if stored, err := decodeIdentity(directory.getInitialState); err == nil {
			return stored.Server
		}
		owner = cmp.Or(directory.getInitialList().Server, owner)
	}
	return owner
}

// searchDisks reads the directories that the lists of owner name. It writes nothing.
func (s *Set) searchDisks(owner clustermap.ServerID, hostLists map[string]diskList) (search diskSearch, err error) {
	list, directories := diskList{Server: owner, Entries: map[string]diskEntry{}}, s.ListAll()
	for _, name := range slices.Sorted(maps.Keys(hostLists)) {
		err = errors.Join(err, list.mergeList(hostLists[name]))
	}
	// An added directory may name further ones.
	for loaded := directories; len(loaded) > 0 && err == nil; directories = slices.Concat(directories, loaded) {
		for _, directory := range loaded {
			err = errors.Join(err, list.mergeList(directory.getInitialList()))
		}
		loaded = nil
		for _, path := range slices.Sorted(maps.Keys(list.Entries)) {
			if findDirectory(directories, path) == nil && list.Entries[path].State != diskConfigured {
				loaded = append(loaded, s.newDirectory(configuration{Path: path, absolutePath: path}))
			}
		}
		err = errors.Join(err, errors.Join(parallel.Map(loaded, (*Directory).loadStateFiles)...))
	}
	return diskSearch{list, directories}, err
}

func (s *diskSearch) hasIdentity() bool {
	return slices.ContainsFunc(s.directories, func(d *Directory) bool { return d.belongsTo(s.list.Server) })
}

func (d *Directory) belongsTo(owner clustermap.ServerID) bool {
	stored, err := decodeIdentity(d.getInitialState)
	return err == nil && stored.Server == owner
}

// readRecords returns the record of each directory of the server, by path.
func (s *diskSearch) readRecords() map[string]directoryRecord {
	records := map[string]directoryRecord{}
	for _, directory := range s.directories {
		if directory.belongsTo(s.list.Server) {
			records[directory.absolutePath], _ = directory.readInitialRecord() // loadRecords reports the error.
		}
	}
	return records
}

// followDisks moves each entry to the path at which its directory is now, and forgets the added paths that one has left.
func (s *diskSearch) followDisks() {
	records, previous := s.readRecords(), maps.Clone(s.list.Entries)
	hasMoved := func(path string) bool {
		id := previous[path].Directory
		return id != 0 && records[path].ID != id && slices.ContainsFunc(slices.Collect(maps.Values(records)), func(r directoryRecord) bool { return r.ID == id })
	}
	for _, directory := range s.directories {
		path := directory.absolutePath
		switch record, isOwn := records[path]; {
		case isOwn:
			state := findDiskState(path, previous, records)
			if state == diskConfigured && !directory.isConfigured {
				state = diskAdded
			}
			s.list.setEntry(path, state, record.ID)
		case hasMoved(path) && !directory.isDrainedDisk(s.list.Server):
			s.list.setEntry(path, diskConfigured, 0)
		case previous[path].State != diskDrained && directory.isDrainedDisk(s.list.Server):
			s.list.setEntry(path, diskDrained, 0)
		}
	}
	s.directories = slices.DeleteFunc(slices.Clone(s.directories), func(d *Directory) bool {
		return !d.isConfigured && s.list.Entries[d.absolutePath].State == diskConfigured
	})
}

// findDiskState returns the state of the directory at path. records has those of the server's directories, by path.
func findDiskState(path string, entries map[string]diskEntry, records map[string]directoryRecord) diskState {
	entry, id := entries[path], records[path].ID
	if id == 0 || entry.Directory == id {
		return cmp.Or(entry.State, diskConfigured)
	}
	for _, oldPath := range slices.Sorted(maps.Keys(entries)) {
		// A copy does not take the state of an original that is still at its path.
		if entries[oldPath].Directory == id && records[oldPath].ID != id {
			return entries[oldPath].State
		}
	}
	if entry.Directory != 0 {
		return diskConfigured
	}
	// A drain takes its directory out of the sets of the others, so one that they name is not the drained one. Nor is the only one.
	if entry.State == diskDrained && len(records) == 1 {
		return diskConfigured
	}
	for otherPath, other := range records {
		if entry.State == diskDrained && otherPath != path && slices.Contains(other.Set.IDs, id) {
			return diskConfigured
		}
	}
	return cmp.Or(entry.State, diskConfigured)
}

// isDrainedDisk reports whether d is as a drain by owner has left it.
func (d *Directory) isDrainedDisk(owner clustermap.ServerID) bool {
	isAbsent := func(file StateFile) bool { return errors.Is(d.getInitialState(file).err, os.ErrNotExist) }
	return d.getInitialList().Server == owner && isAbsent(identityFile) && isAbsent(expectedFile) &&
		!d.mayHaveFilesAtStart()
}

// mayHaveFilesAtStart is mayHaveVolumeFiles for a directory that may hang.
func (d *Directory) mayHaveFilesAtStart() bool {
	var mayHaveFiles bool // It is read only if the operation has returned.
	return d.RunOperation(func() error {
		mayHaveFiles = d.mayHaveVolumeFiles()
		return nil
	}) != nil || mayHaveFiles
}

func (d *Directory) applyDiskState(state diskState, owner clustermap.ServerID) {
	stored, err := decodeIdentity(d.getInitialState)
	switch {
	case state == diskDrained && !d.belongsTo(owner):
		d.markDrained()
	case err == nil && stored.Server != owner && !d.isConfigured:
		// On this host, the path is that of another server, whose lock and identity must not end the start.
		d.MarkFailed(fmt.Errorf("the added directory %s now belongs to server %s", d.Path, stored.getCurrentID()))
	case state == diskDrained:
		// A disk that was given up or restored from a backup may have the only copy of a file, so it is drained again.
		d.isDraining.Store(true)
	case state == diskDraining:
		// A drain removes the identity only once it is recorded as complete, so a disk without one is a replacement.
		d.isDraining.Store(!errors.Is(err, os.ErrNotExist))
	}
}
