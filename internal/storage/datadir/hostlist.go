package datadir

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// hostListPrefix starts the name of each copy of diskListFile on the host. Several servers may share the state directory.
var hostListPrefix = diskListFile.Name + "-"

// getHostListName returns the name under which this start writes. A start reads all names.
func (s *Set) getHostListName() string { return fmt.Sprintf("%s%08x", hostListPrefix, s.location) }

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

// readHostLists returns the lists of all servers of the host, by file name. An unreadable one is zero.
func (s *Set) readHostLists() (map[string]diskList, error) {
	names, err := s.FS.ListHostFiles()
	if IsResourceError(err) {
		return nil, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.logger.Warn("cannot list the state directory of the host", "error", err)
	}
	lists := map[string]diskList{}
	for _, name := range names {
		if len(name) == len(s.getHostListName()) && strings.HasPrefix(name, hostListPrefix) {
			var list diskList
			if err := s.readHostFile(name, diskListFile, &list); err != nil {
				return nil, err
			}
			lists[name] = list
		}
	}
	return lists, nil
}

// searchHostLists finds the server that has run with this configuration, if no configured directory names one. It returns
// a zero search for a new server.
func (s *Set) searchHostLists(hostLists map[string]diskList, mounts expectedMounts) (diskSearch, error) {
	found, missing := map[clustermap.ServerID]diskSearch{}, diskSearch{}
	var refusal error
	for _, name := range slices.Sorted(maps.Keys(hostLists)) {
		list := hostLists[name]
		if list.Server == 0 {
			refusal = fmt.Errorf("%w: the list of added directories %s in the state directory of the host is unreadable", ErrEarlierServer, name)
		}
		sharesPath := name == s.getHostListName() || slices.ContainsFunc(s.ListAll(), list.usesPath)
		sharesAddress := list.ListenAddress != "" && list.ListenAddress == s.options.ListenAddress
		if list.Server == 0 || !sharesPath && !sharesAddress || list.isOutdated(hostLists) {
			continue
		}
		search, err := s.searchDisks(list.Server, hostLists)
		isOtherCluster := list.Cluster != 0 && s.options.Cluster != 0 && list.Cluster != s.options.Cluster
		switch {
		case err != nil:
			return diskSearch{}, err
		case !search.hasIdentity() || !sharesPath && isOtherCluster:
			if sharesPath && !isOtherCluster && search.hasMissingDisk(mounts) {
				missing = search
			}
		case name == s.getHostListName() || s.hasConfiguredPaths(list) || search.hasAllDirectories():
			found[list.Server] = search
		default: // That server may run on, or later start with, a configured directory that this start lacks.
			refusal = fmt.Errorf("%w: by the list %s in the state directory of the host, server %s, and further directories that are not in --dir",
				ErrEarlierServer, name, describeOwnedPaths(map[clustermap.ServerID]diskSearch{list.Server: search}))
		}
	}
	owners := slices.Sorted(maps.Keys(found))
	switch {
	case len(owners) > 1:
		return diskSearch{}, fmt.Errorf("the servers %v have all run with this configuration, and have added directories: "+
			"pass a directory of one of them as --dir (%s)", owners, describeOwnedPaths(found))
	case len(owners) == 1:
		return found[owners[0]], nil
	case refusal != nil && missing.list.Server == 0 && !s.options.AcceptsMissingDirectories:
		return diskSearch{}, refusal
	}
	return missing, nil
}

// usesPath reports whether the server of l had not given up the path of d. A list of 8072b2b has no ConfiguredPaths, and
// a drained path may be one.
func (l *diskList) usesPath(d *Directory) bool {
	entry, hasEntry := l.Entries[d.absolutePath]
	return slices.Contains(l.ConfiguredPaths, d.absolutePath) || entry.State == diskAdded || entry.State == diskDraining || hasEntry && l.ConfiguredPaths == nil
}

func (l *diskList) isOutdated(hostLists map[string]diskList) bool {
	for _, other := range hostLists {
		if other.Server == l.Server && other.StartCount > l.StartCount {
			return true
		}
	}
	return false
}

// hasConfiguredPaths reports whether this start is known to have every configured path of list.
func (s *Set) hasConfiguredPaths(list diskList) bool {
	return list.ConfiguredPaths != nil && !slices.ContainsFunc(list.ConfiguredPaths, func(path string) bool { return findDirectory(s.ListAll(), path) == nil })
}

// hasAllDirectories reports whether the search has found each directory that the set of one of them names.
func (s *diskSearch) hasAllDirectories() bool {
	var found, named directorySet
	for _, record := range s.readRecords() {
		found.IDs, named.IDs = append(found.IDs, record.ID), append(named.IDs, record.Set.IDs...)
	}
	return found.containsAll(named.IDs)
}

// hasMissingDisk reports whether an added directory is absent, unreadable or not mounted, rather than wiped.
func (s *diskSearch) hasMissingDisk(mounts expectedMounts) bool {
	return slices.ContainsFunc(s.directories, func(d *Directory) bool {
		if _, err := decodeIdentity(d.getInitialState); err == nil || d.isConfigured || s.list.Entries[d.absolutePath].State == diskDrained {
			return false
		} else if !errors.Is(err, os.ErrNotExist) {
			return true
		}
		return d.mayHaveFilesAtStart() || d.RunOperation(func() error {
			_, err := d.set.FS.ListDirectory(d.Path)
			return errors.Join(err, d.checkMount(mounts))
		}) != nil
	})
}

func describeOwnedPaths(searches map[clustermap.ServerID]diskSearch) string {
	var findings []string
	for owner, search := range searches {
		for _, directory := range search.directories {
			if directory.belongsTo(owner) {
				findings = append(findings, fmt.Sprintf("%s has %s", owner, directory.Path))
			}
		}
	}
	slices.Sort(findings)
	return strings.Join(findings, ", ")
}
