// Package shardstore owns the shard files of one server: it serves, receives, verifies and drops them.
package shardstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/filecheck"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const maintenanceInterval = 2 * time.Second

// Store is the shard files of one server. It is safe for concurrent use.
type Store struct {
	node            *node.Node
	writeErrorCount prometheus.Counter
	caches          shard.Caches
	readOnly        readOnlyShards
	// failures is notified when a directory leaves service.
	failures wait.Signal
	// relocations maps a selector to its relocation.
	relocations sync.Map
	// maintenanceCount is the number of calls of runMaintenance.
	maintenanceCount int
	// loadedCluster is the cluster whose files have been loaded. After Open, only Run uses it.
	loadedCluster clustermap.ClusterID

	// mutex is never held during I/O.
	mutex sync.RWMutex
	// volumes lists the copies of each volume, newest first, but last those in a directory that took no shards when they
	// were added. The leader keeps the first of two unverified copies. A slice is immutable once stored.
	volumes     map[clustermap.VolumeID][]*storedCopy
	directories map[*datadir.Directory]directoryInventory
	transfers   map[clustermap.InstallID]*incomingTransfer
}

// Open reads the header of every shard file, and registers the transfer methods on n.Server.
func Open(n *node.Node) (*Store, error) {
	caches, err := newCaches()
	if err != nil {
		return nil, err
	}
	return openWithCaches(n, caches)
}

func openWithCaches(n *node.Node, caches shard.Caches) (*Store, error) {
	store := &Store{
		node:        n,
		caches:      caches,
		failures:    wait.NewSignal(),
		directories: map[*datadir.Directory]directoryInventory{},
		volumes:     map[clustermap.VolumeID][]*storedCopy{},
		transfers:   map[clustermap.InstallID]*incomingTransfer{},
	}
	store.writeErrorCount = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "bellstore_shard_write_errors_total", Help: "Writes of shard files that a disk or a quota refused.",
	})
	// Like the handlers, the metrics replace those of an earlier store of n.
	for _, metric := range append(store.listCacheMetrics(), store.writeErrorCount) {
		n.Metrics.Unregister(metric)
		n.Metrics.MustRegister(metric)
	}
	n.Directories.OnFailure(func(directory *datadir.Directory) {
		store.forgetDirectory(directory)
		store.failures.Notify()
	})
	if err := store.loadFiles(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.registerHandlers()
	return store, nil
}

// Run verifies the files that had I/O errors, expires abandoned transfers and detects removed files until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, directory := range s.node.Directories.List() {
		tasks.Go(func() { s.verifyMarkedCopies(ctx, directory) })
	}
	tasks.Go(func() {
		for s.failures.Wait(ctx, maintenanceInterval) {
			s.updateReadOnlyShards()
		}
	})
	for wait.Sleep(ctx, maintenanceInterval) {
		s.runMaintenance(time.Now())
	}
}

func (s *Store) runMaintenance(now time.Time) {
	err := s.expireTransfers(now)
	// A new server learns which of its files belong to its cluster only when it joins one.
	if s.loadedCluster != s.node.Directories.Cluster() {
		err = errors.Join(err, s.loadFiles())
	}
	if err != nil {
		s.node.Logger.Warn("shard maintenance failed", "error", err)
	}
	s.maintenanceCount++
	for _, directory := range s.node.Directories.List() {
		// A larger directory is listed less often, so the cost for each interval is constant.
		if fileCount, _ := s.CountFiles(directory); s.maintenanceCount%(fileCount/filecheck.BatchSize+1) == 0 {
			s.detectRemovedFiles(directory)
		}
	}
}

// Close aborts the transfers and closes the files. No other call may be in progress.
func (s *Store) Close() error {
	for _, stored := range s.listAllCopies() {
		s.forgetCopy(stored)
	}
	return s.expireTransfers(time.Now().Add(transferExpiry))
}

// ListVolumes returns the volumes that have a shard file here.
func (s *Store) ListVolumes() []clustermap.VolumeID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.volumes))
}

// CheckVerifiedCopies reads the header of each verified copy of volume. It precedes a report on whose IsVerified a drop relies.
func (s *Store) CheckVerifiedCopies(volume clustermap.VolumeID) {
	for _, stored := range s.listCopies(volume) {
		if stored.isVerified.Load() {
			s.checkPresence(stored)
		}
	}
}

// FillReport sets report.Shards. It reads no disk, because a new leader asks for the reports of all volumes.
func (s *Store) FillReport(report *protocol.VolumeReport) {
	report.Shards = nil
	for _, stored := range s.listCopies(report.Volume) {
		report.Shards = append(report.Shards, stored.buildReport())
		report.HasStalledFile = report.HasStalledFile || s.node.IsStalled(stored.directory)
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
	if isAdded = s.replaceCopy(stored.name.Volume, nil, stored); !isAdded {
		stored.closeFile()
	}
	return isAdded
}

// forgetCopy stops serving and reporting stored, and leaves its file on disk. A sendfile in progress
// keeps the descriptor open until it ends.
func (s *Store) forgetCopy(stored *storedCopy) {
	if s.replaceCopy(stored.name.Volume, stored, nil) {
		stored.closeFile()
	}
}

// replaceCopy changes nothing if removed is not listed, or if added has a known name or a failed
// directory. Either may be nil.
func (s *Store) replaceCopy(volume clustermap.VolumeID, removed, added *storedCopy) (isReplaced bool) {
	defer s.node.MarkChanged(volume)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copies := s.volumes[volume]
	if removed != nil {
		index := slices.Index(copies, removed)
		if index < 0 {
			return false
		}
		copies = slices.Concat(copies[:index], copies[index+1:])
	}
	if added != nil {
		if added.directory.IsFailed() || findCopy(copies, added.name) != nil {
			return false
		}
		if s.indexCopy(added); added.directory.Accepts(datadir.Shards) {
			copies = append([]*storedCopy{added}, copies...)
		} else {
			copies = append(slices.Clip(copies), added)
		}
	}
	if removed != nil {
		s.unindexCopy(removed)
	}
	if s.volumes[volume] = copies; len(copies) == 0 {
		delete(s.volumes, volume)
	}
	return true
}
