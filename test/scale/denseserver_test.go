package scale

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

var (
	denseShardCount     = flag.Int("shard-count", 75_000, "shards of the server of the dense benchmarks")
	denseTombstoneCount = flag.Int("tombstone-count", 1, "tombstones of each volume of the dense benchmarks")
)

const (
	denseDiskCount = 12
	// The modelled hard disks complete 100 operations a second. A block has the inodes of 16 files, or 64 names.
	diskOperationDuration         = 10 * time.Millisecond
	inodesPerBlock, namesPerBlock = 16, 64
)

// denseServer is a server of a light cluster, with a sparse shard of each of its volumes on 12 directories, and a log directory.
type denseServer struct {
	*lightCluster
	entry        clustermap.Server
	paths        []string
	logDirectory string
	// hasJournalHoles makes large journals sparse.
	hasJournalHoles bool
}

// BenchmarkDenseServer measures a real process whose files are in the page cache.
func BenchmarkDenseServer(b *testing.B) {
	d := newDenseServer(b)
	startTime := time.Now()
	process := d.startServer()
	d.waitUntilReady(b, startTime)
	b.ReportMetric(readUsage(b, process.PID()).cpuSeconds, "ready-cpu-s")
	time.Sleep(20 * time.Second) // The first inventory and the catch-up belong to the start.
	measurePhase(b, "idle", []int{process.PID()}, func() { time.Sleep(20 * time.Second) })
	usage := readUsage(b, process.PID())
	b.ReportMetric(usage.descriptorCount, "descriptors")
	b.ReportMetric(usage.peakResidentBytes/1e6, "peak-MB")
}

// BenchmarkDenseStart starts the real server in this process, on modelled hard disks with a cold cache.
func BenchmarkDenseStart(b *testing.B) {
	d := newDenseServer(b)
	fs := &hardDiskFS{FS: vfs.OS, disks: map[string]*hardDisk{}}
	for _, path := range d.paths {
		fs.disks[path] = &hardDisk{}
	}
	ctx, cancel := context.WithCancel(b.Context())
	result, startTime := make(chan error, 1), time.Now()
	go func() {
		result <- server.Run(ctx, server.Config{
			FS: fs, Directories: d.paths, LogDirectory: d.logDirectory, Listen: d.entry.Address, Rack: d.entry.Rack, Masters: d.masterAddresses, Logger: discardLogger,
		})
	}()
	d.waitUntilReady(b, startTime)
	b.ReportMetric(float64(fs.disks[d.paths[0]].operationCount.Load()), "operations/disk")
	cancel()
	require.NoError(b, <-result)
}

func (d *denseServer) startServer() *localcluster.Process {
	arguments := []string{"--masters", strings.Join(d.masterAddresses, ","), "--rack", d.entry.Rack, "--log-dir", d.logDirectory}
	for _, path := range d.paths[1:] {
		arguments = append(arguments, "--dir", path)
	}
	return d.startProcess(localcluster.RoleServer, d.entry.Address, arguments...)
}

func (d *denseServer) waitUntilReady(b *testing.B, startTime time.Time) {
	waitUntil(b, "a ready server", func() bool { return checkEndpoint(d.entry.Address, "/readyz") })
	b.ReportMetric(time.Since(startTime).Seconds(), "ready-s")
}

func checkEndpoint(address, path string) (isSuccessful bool) {
	response, err := http.Get("http://" + address + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func newDenseServer(b *testing.B) *denseServer {
	c := newLightCluster(b, 300, *denseShardCount)
	c.meanJobSeconds.Store(math.MaxInt64) // An automatic rebalance must not move the shards away.
	d := c.layOutDenseServer(c.servers[0].entry)
	d.hasJournalHoles = true
	d.joinAllVolumes()
	d.writeFiles(newVolumeContents())
	c.startNodes(c.servers[1:], time.Hour)
	waitUntil(b, "every volume in the map", func() bool { return c.getStatus().VolumeCounts.Sealed == *denseShardCount })
	return d
}

func (c *lightCluster) layOutDenseServer(entry clustermap.Server) *denseServer {
	path := filepath.Join(c.directory, entry.Address)
	d := &denseServer{lightCluster: c, entry: entry, paths: []string{path}, logDirectory: path + "-nvme"}
	for len(d.paths) < denseDiskCount {
		d.paths = append(d.paths, fmt.Sprint(path, "-disk", len(d.paths)))
	}
	return d
}

// joinAllVolumes gives the server the slot of the member in its rack, or else any slot.
func (d *denseServer) joinAllVolumes() {
	for _, other := range d.servers[1:] {
		for id, volume := range other.volumes {
			members := volume.placement.Members[:]
			slot := slices.IndexFunc(members, func(member clustermap.ServerID) bool { return d.serversByID[member].entry.Rack == d.entry.Rack })
			if slot = max(slot, 0); members[slot] != d.entry.ID {
				delete(d.serversByID[members[slot]].volumes, id)
				members[slot] = d.entry.ID
				d.servers[0].volumes[id] = lightVolume{placement: volume.placement, shards: []protocol.ShardReport{newShardReport(volume.placement.Generation, slot)}}
			}
		}
	}
}

// newVolumeContents returns the manifest and the tombstones that every volume has.
func newVolumeContents() (template shard.Manifest, tombstones []tombstone.Tombstone) {
	entries := make([]shard.IndexEntry, needlesPerVolume)
	for index := range entries {
		id := photoid.ID{Key: photoid.NewKey(index*clustermap.DataShardCount/needlesPerVolume, uint32(index)), Cookie: photoid.NewCookie()}
		if entries[index] = (shard.IndexEntry{ID: id, RecordSize: needleBytes}); index%4 == 0 && len(tombstones) < *denseTombstoneCount {
			tombstones = append(tombstones, tombstone.New(id, needleBytes))
		}
	}
	template.Cluster = nodetest.Cluster
	template.LayOutNeedles(entries)
	return template, tombstones
}

func (d *denseServer) writeFiles(template shard.Manifest, tombstones []tombstone.Tombstone) {
	fs := unsyncedFS{vfs.OS, d.hasJournalHoles}
	directories, err := datadir.Options{LogDirectory: d.logDirectory}.Open(fs, d.paths, discardLogger)
	require.NoError(d.t, err)
	defer directories.Close()
	journals, err := tombstone.Open(directories, discardLogger)
	require.NoError(d.t, err)
	var volumes []lightVolume
	for _, volume := range d.serversByID[d.entry.ID].volumes {
		volumes = append(volumes, volume)
	}
	require.NoError(d.t, parallel.RunAll(volumes, denseDiskCount, func(volume lightVolume) error {
		manifest := template
		manifest.Volume, manifest.Generation = volume.placement.Volume, volume.placement.Generation
		header := manifest.GetHeader(volume.shards[0].ShardIndex)
		path := directories.List()[manifest.Volume%denseDiskCount].Join(datadir.Shards, header.GetName(1).String())
		writer, err := shard.Create(fs, path, header)
		if err != nil {
			return err
		}
		// Install refuses a file with unwritten blocks.
		return errors.Join(os.Link(path+vfs.TemporarySuffix, path), writer.Abort(),
			journals.GetOrCreate(manifest.Volume, tombstone.Intact).Append(tombstone.Update{Placement: volume.placement, Tombstones: tombstones}))
	}))
	journals.RecordJournals(journals.List()...)
}

// unsyncedFS syncs nothing, and extends a file without space instead of preallocating it.
type unsyncedFS struct {
	vfs.FS
	hasJournalHoles bool
}

type unsyncedFile struct {
	vfs.File
	hasHole bool
}

func (fs unsyncedFS) Create(path string) (vfs.File, error) {
	file, err := fs.FS.Create(path)
	name, isJournal := strings.CutSuffix(filepath.Base(path), ".journal"+vfs.TemporarySuffix)
	// A start reads the journals of the first volumes whole.
	wholeCount := 2 * tombstone.DefaultResidentLimit / *denseTombstoneCount
	return unsyncedFile{file, fs.hasJournalHoles && isJournal && name > clustermap.VolumeID(1<<24+wholeCount).String()}, err
}

func (unsyncedFS) SyncDirectory(string) error { return nil }

// WriteAt leaves a hole in a large journal, because 75,000 of them would take 43 GB. The hole is within the records that
// the header summarizes, so a server that loads them finds its journal damaged.
func (f unsyncedFile) WriteAt(data []byte, offset int64) (int, error) {
	const keptSize = 16 << 10
	if len(data) <= 2*keptSize || !f.hasHole {
		return f.File.WriteAt(data, offset)
	}
	_, headErr := f.File.WriteAt(data[:keptSize], offset)
	_, tailErr := f.File.WriteAt(data[len(data)-keptSize:], offset+int64(len(data)-keptSize))
	return len(data), errors.Join(headErr, tailErr)
}

func (unsyncedFile) Sync() error { return nil }

func (f unsyncedFile) Preallocate(offset, length int64) { _ = f.Truncate(offset + length) } // The server reports a short file.

// hardDiskFS delays each first use of a file or a directory, and each sync of a directory, by operations of its disk.
type hardDiskFS struct {
	vfs.FS
	disks       map[string]*hardDisk
	cachedPaths sync.Map
}

type hardDisk struct {
	operationCount, openCount atomic.Int64
	mutex                     sync.Mutex
	// idleTime is when the queued operations end.
	idleTime time.Time
}

func (d *hardDisk) runOperations(count int) {
	if d == nil {
		return
	}
	d.operationCount.Add(int64(count))
	d.mutex.Lock()
	endTime := time.Now().Add(max(time.Until(d.idleTime), 0) + time.Duration(count)*diskOperationDuration)
	d.idleTime = endTime
	d.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

// findDisk returns nil for the log directory.
func (fs *hardDiskFS) findDisk(path string) *hardDisk {
	for ; fs.disks[path] == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
	}
	return fs.disks[path]
}

func (fs *hardDiskFS) Open(path string) (vfs.File, error) {
	disk := fs.findDisk(path)
	if _, isCached := fs.cachedPaths.LoadOrStore(path, true); !isCached && disk != nil {
		if disk.runOperations(1); disk.openCount.Add(1)%inodesPerBlock == 0 {
			disk.runOperations(1)
		}
	}
	return fs.FS.Open(path)
}

func (fs *hardDiskFS) ListDirectory(path string) ([]string, error) {
	names, err := fs.FS.ListDirectory(path)
	if _, isCached := fs.cachedPaths.LoadOrStore(path, true); !isCached {
		fs.findDisk(path).runOperations(1 + len(names)/namesPerBlock)
	}
	return names, err
}

// SyncDirectory also stands for the sync of the file that precedes it.
func (fs *hardDiskFS) SyncDirectory(path string) error {
	fs.findDisk(path).runOperations(4)
	return fs.FS.SyncDirectory(path)
}
