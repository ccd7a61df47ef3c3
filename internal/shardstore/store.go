// Package shardstore owns the shard files of one server: it serves, receives, verifies and drops them.
package shardstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/node"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maintenanceInterval = 2 * time.Second
	// closeDelay lets the replies that are being sent from a dropped file finish.
	closeDelay = 3 * time.Second
)

// Store is the shard files of one server. It is safe for concurrent use.
type Store struct {
	node *node.Node
	// loadedCluster is the cluster whose files have been loaded. After Open, only Run uses it.
	loadedCluster clustermap.ClusterID

	// mutex is never held during I/O.
	mutex sync.RWMutex
	// volumes lists the copies of each volume, newest first. A slice is immutable once stored.
	volumes   map[clustermap.VolumeID][]*storedCopy
	transfers map[clustermap.InstallID]*incomingTransfer
	// closeTimes holds the files of dropped copies that are still open.
	closeTimes map[*shard.File]time.Time
}

// Open reads the header of every shard file, and registers the transfer methods on n.Server.
func Open(n *node.Node) (*Store, error) {
	store := &Store{
		node:       n,
		volumes:    map[clustermap.VolumeID][]*storedCopy{},
		transfers:  map[clustermap.InstallID]*incomingTransfer{},
		closeTimes: map[*shard.File]time.Time{},
	}
	n.Directories.OnFailure(store.forgetDirectory)
	if err := store.loadFiles(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.registerHandlers()
	return store, nil
}

// Run expires abandoned transfers, closes dropped files and detects removed ones, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	for wait.Sleep(ctx, maintenanceInterval) {
		s.runMaintenance(time.Now())
	}
}

func (s *Store) runMaintenance(now time.Time) {
	err := errors.Join(s.expireTransfers(now), s.closeDroppedFiles(now))
	// A new server learns which of its files belong to its cluster only when it joins one.
	if s.loadedCluster != s.node.Directories.Cluster() {
		err = errors.Join(err, s.loadFiles())
	}
	if err != nil {
		s.node.Logger.Warn("shard maintenance failed", "error", err)
	}
	s.detectRemovedFiles()
}

// Close aborts the transfers and closes the files. No other call may be in progress.
func (s *Store) Close() error {
	for _, stored := range s.listAllCopies() {
		s.forgetCopy(stored)
	}
	return errors.Join(s.expireTransfers(time.Now().Add(transferExpiry)), s.closeDroppedFiles(time.Now().Add(closeDelay)))
}

// ListVolumes returns the volumes that have a shard file here.
func (s *Store) ListVolumes() []clustermap.VolumeID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.volumes))
}

// FillReport sets report.Shards.
func (s *Store) FillReport(report *protocol.VolumeReport) {
	report.Shards = nil
	for _, stored := range s.listCopies(report.Volume) {
		// The master drops other copies on the strength of IsVerified.
		if stored.isVerified.Load() {
			s.checkPresence(stored)
		}
		report.Shards = append(report.Shards, stored.buildReport())
	}
}

func (s *Store) listCopies(volume clustermap.VolumeID) []*storedCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.volumes[volume]
}

func (s *Store) listAllCopies() []*storedCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Concat(slices.Collect(maps.Values(s.volumes))...)
}

// addCopy takes ownership of stored.file. It returns false if the name is known or the directory has failed.
func (s *Store) addCopy(stored *storedCopy) (isAdded bool) {
	volume := stored.name.Volume
	defer s.node.MarkChanged(volume)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored.directory.IsFailed() || findCopy(s.volumes[volume], stored.name) != nil {
		s.scheduleClose(stored.file)
		return false
	}
	s.replaceCopy(volume, nil, stored)
	return true
}

// forgetCopy stops serving and reporting stored, and leaves its file on disk.
func (s *Store) forgetCopy(stored *storedCopy) {
	volume := stored.name.Volume
	defer s.node.MarkChanged(volume)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.volumes[volume], stored) {
		s.replaceCopy(volume, stored, nil)
		s.scheduleClose(stored.file)
	}
}

// replaceCopy requires s.mutex. Either of removed and added may be nil.
func (s *Store) replaceCopy(volume clustermap.VolumeID, removed, added *storedCopy) {
	copies := append([]*storedCopy{added}, s.volumes[volume]...)
	s.volumes[volume] = slices.DeleteFunc(copies, func(stored *storedCopy) bool { return stored == nil || stored == removed })
	if len(s.volumes[volume]) == 0 {
		delete(s.volumes, volume)
	}
}

// scheduleClose requires s.mutex.
func (s *Store) scheduleClose(file *shard.File) {
	if file != nil {
		s.closeTimes[file] = time.Now().Add(closeDelay)
	}
}

func (s *Store) closeDroppedFiles(now time.Time) (err error) {
	var dueFiles []*shard.File
	s.mutex.Lock()
	for file, closeTime := range s.closeTimes {
		if !closeTime.After(now) {
			dueFiles = append(dueFiles, file)
			delete(s.closeTimes, file)
		}
	}
	s.mutex.Unlock()
	for _, file := range dueFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}
