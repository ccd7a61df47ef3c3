package datadir

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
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
	// The other fields describe the latest start. A start that finds no identity selects a list of the host by them.
	Cluster         clustermap.ClusterID `cbor:"3,keyasint,omitempty"`
	ConfiguredPaths []string             `cbor:"4,keyasint,omitempty"`
	ListenAddress   string               `cbor:"5,keyasint,omitempty"`
	// StartCount rises with each start, because the host keeps the lists of earlier configurations too.
	StartCount uint64 `cbor:"6,keyasint,omitempty"`
}

type diskEntry struct {
	State diskState `cbor:"1,keyasint"`
	// Version rises with each change, so copies of any age merge.
	Version uint64 `cbor:"2,keyasint"`
	// Directory has State at any path. It is zero during an addition, and in the lists of 8072b2b: the path then decides.
	Directory directoryID `cbor:"3,keyasint,omitempty"`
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
	l.StartCount = max(l.StartCount, other.StartCount)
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

// setEntry raises the version if the entry of path changes. A path without an entry needs none for diskConfigured.
func (l *diskList) setEntry(path string, state diskState, id directoryID) (hasChanged bool) {
	if state == diskConfigured {
		id = 0
	}
	entry := l.Entries[path]
	if cmp.Or(entry.State, diskConfigured) == state && entry.Directory == id {
		return false
	}
	if l.Entries == nil {
		l.Entries = map[string]diskEntry{}
	}
	l.Entries[path] = diskEntry{State: state, Version: entry.Version + 1, Directory: id}
	return true
}

// getInitialList returns a zero list unless d has an intact one.
func (d *Directory) getInitialList() (list diskList) {
	if d.getInitialState(diskListFile).decodeFields(&list) != nil {
		return diskList{}
	}
	return list
}

func findDirectory(directories []*Directory, absolutePath string) *Directory {
	if index := slices.IndexFunc(directories, func(d *Directory) bool { return d.absolutePath == absolutePath }); index >= 0 {
		return directories[index]
	}
	return nil
}

// restoreDiskList ends the alarm of a drained directory that has failed again and the drain of a replaced one, records
// the IDs, and stores the merged list.
func (s *Set) restoreDiskList() error {
	if s.diskList.Server = s.ServerID(); len(s.diskList.Entries) == 0 {
		return nil
	}
	for _, directory := range s.ListAll() {
		switch state := s.diskList.Entries[directory.absolutePath].State; {
		case directory.IsFailed() && state == diskDrained:
			directory.isDraining.Store(false)
			directory.markDrained()
		case directory.IsDraining():
			s.diskList.setEntry(directory.absolutePath, state, s.expected.getRecord(directory).ID)
		case !directory.IsFailed():
			_ = s.storeServiceState(directory) // The probes repeat a failed write.
		}
	}
	if err := s.setState([]StateFile{diskListFile}, s.buildDiskList()); err != nil {
		return err
	}
	if slices.ContainsFunc(s.List(), func(d *Directory) bool { return !maps.Equal(d.getInitialList().Entries, s.diskList.Entries) }) {
		_ = s.WriteState(diskListFile, s.buildDiskList()) // The probes repeat a failed write.
	}
	s.storeHostList()
	return nil
}

// buildDiskList returns the list with the description of this start.
func (s *Set) buildDiskList() diskList {
	list := diskList{Server: s.diskList.Server, Entries: s.diskList.Entries, Cluster: s.Cluster(), ListenAddress: s.options.ListenAddress, StartCount: s.diskList.StartCount + 1}
	for _, directory := range s.ListAll() {
		if directory.isConfigured {
			list.ConfiguredPaths = append(list.ConfiguredPaths, directory.absolutePath)
		}
	}
	return list
}

// storeServiceState records that d takes files, unless the list implies that already. It needs changeMutex.
func (s *Set) storeServiceState(d *Directory) error {
	if d.isConfigured && s.diskList.Entries[d.absolutePath].State != diskAdded {
		return s.storeDiskState(d, diskConfigured)
	}
	return s.storeDiskState(d, diskAdded)
}

// storeDiskState needs changeMutex. A list that no directory has stored stays in effect, and the probes repeat its write.
func (s *Set) storeDiskState(d *Directory, state diskState) error {
	id, entry := s.expected.getRecord(d).ID, s.diskList.Entries[d.absolutePath]
	if id == 0 && d.IsFailed() {
		id = entry.Directory // It has failed before its record was read.
	}
	// A repeated drain also repeats a write that has failed.
	if !s.diskList.setEntry(d.absolutePath, state, id) && state != diskDraining {
		return nil
	}
	err := s.WriteState(diskListFile, s.buildDiskList())
	s.storeHostList()
	return err
}
