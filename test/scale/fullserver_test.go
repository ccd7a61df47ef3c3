package scale

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/needle"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	needlesPerTombstone = 10
	// Each data shard has the records of storedNeedleCount photos, evenly spaced.
	storedNeedleCount = 8
)

// BenchmarkFullServer starts one real server with about 1,400 shards of 3 GB, among 299 light ones.
// It writes 4 GB of indexes and 2.4 GB of photos to the temporary directory. The other data of the shards is sparse.
func BenchmarkFullServer(b *testing.B) {
	const serverCount, volumeCount, connectionCount = 300, 30_000, 8000
	c := newLightCluster(b, serverCount, volumeCount)
	c.meanJobSeconds.Store(math.MaxInt64) // An automatic rebalance must not move the shards away.
	entry := c.servers[0].entry
	storedIDs := c.writeServerFiles()
	var photoIDs []photoid.ID
	for ids := range slices.Chunk(storedIDs, storedNeedleCount) {
		photoIDs = append(photoIDs, ids[0])
	}
	c.startNodes(c.servers[1:], time.Hour)
	waitUntil(b, "every volume in the map", func() bool { return c.getStatus().VolumeCounts.Sealed == volumeCount })

	readPhoto := func(client *transport.Client, id photoid.ID) {
		waitUntil(b, "a read of a whole needle", func() bool {
			request := &protocol.ReadRequest{ID: id}
			_, body, err := protocol.Read.CallWithBody(b.Context(), client, transport.Peer{Address: entry.Address}, request, transport.Body{})
			defer body.Release()
			return err == nil && len(body.Bytes) == needleBytes
		})
	}
	startTime, client := time.Now(), newTransportClient(b)
	server := c.startProcess(localcluster.RoleServer, entry.Address, "--masters", strings.Join(c.masterAddresses, ","), "--rack", entry.Rack)
	for _, id := range photoIDs {
		readPhoto(client, id)
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "all-shards-read-s")
	measurePhase(b, "after-reads", []int{server.PID()}, func() { time.Sleep(15 * time.Second) })
	measureIdleServers(b, []int{server.PID()})

	idleBytes := readUsage(b, server.PID()).residentBytes
	for index := range connectionCount {
		readPhoto(newTransportClient(b), photoIDs[index%len(photoIDs)])
	}
	usage := readUsage(b, server.PID())
	require.Greater(b, int(usage.descriptorCount), connectionCount)
	b.ReportMetric((usage.residentBytes-idleBytes)/connectionCount, "B/connection")

	// The first pass also builds the offset tables that the reads above have not needed.
	for _, unit := range []string{"first-device-reads/read", "device-reads/read"} {
		rand.Shuffle(len(storedIDs), reflect.Swapper(storedIDs))
		b.ReportMetric(measureColdReads(b, filepath.Join(c.directory, entry.Address), storedIDs, func(id photoid.ID) { readPhoto(client, id) }), unit)
	}
	b.ReportMetric(readUsage(b, server.PID()).peakResidentBytes/1e6, "peak-MB")
}

// writeServerFiles writes the shards and journals of servers[0], and returns the stored photos of each data shard in turn.
func (c *lightCluster) writeServerFiles() (photoIDs []photoid.ID) {
	entries := make([]shard.IndexEntry, needlesPerVolume)
	var tombstones []tombstone.Tombstone
	const needlesPerShard = needlesPerVolume / clustermap.DataShardCount
	for index := range entries {
		id := photoid.ID{Key: photoid.NewKey(index/needlesPerShard, uint32(index)), Cookie: photoid.NewCookie()}
		entries[index] = shard.IndexEntry{ID: id, RecordSize: needleBytes}
		if index%needlesPerTombstone == 1 {
			tombstones = append(tombstones, tombstone.New(id, needleBytes))
		}
	}
	manifest := shard.Manifest{Cluster: nodetest.Cluster}
	indexPages := manifest.LayOutNeedles(entries)
	directories := c.openServerDirectory(c.servers[0])
	defer directories.Close()
	journals, err := tombstone.Open(directories, discardLogger)
	require.NoError(c.t, err)
	for id, volume := range c.servers[0].volumes {
		require.NoError(c.t, journals.GetOrCreate(id, tombstone.Intact).Append(tombstone.Update{Placement: volume.placement, Tombstones: tombstones}))
		manifest.Volume, manifest.Generation = id, volume.placement.Generation
		header := manifest.GetHeader(volume.shards[0].ShardIndex)
		path := directories.List()[0].Join(datadir.Shards, header.GetName(1).String())
		c.writeSparseShard(path, header, indexPages)
		for index := 0; index < storedNeedleCount && header.ShardIndex < clustermap.DataShardCount; index++ {
			entry := entries[header.ShardIndex*needlesPerShard+index*needlesPerShard/storedNeedleCount]
			entry.ID.Volume = id
			c.writeRecord(path, header, entry)
			photoIDs = append(photoIDs, entry.ID)
		}
	}
	return photoIDs
}

// sparseFS reserves no space, because the shards would need 4 TB.
type sparseFS struct{ vfs.FS }

type sparseFile struct{ vfs.File }

func (s sparseFS) Create(path string) (vfs.File, error) {
	file, err := s.FS.Create(path)
	return sparseFile{file}, err
}

func (sparseFile) Preallocate(_, _ int64) {}

func (c *lightCluster) writeSparseShard(path string, header *shard.Header, indexPages []byte) {
	writer, err := shard.Create(sparseFS{vfs.OS}, path, header)
	require.NoError(c.t, err)
	offset := header.GetDataSize(header.ShardIndex)
	for blocks := range slices.Chunk(indexPages, shard.ChunkSize) {
		require.NoError(c.t, writer.WriteBlocks(offset, blocks, header.ComputeChecksums(offset, blocks)))
		offset += int64(len(blocks))
	}
	// Install refuses a file with unwritten blocks.
	require.NoError(c.t, os.Rename(path+vfs.TemporarySuffix, path))
}

func (c *lightCluster) writeRecord(path string, header *shard.Header, entry shard.IndexEntry) {
	record := make([]byte, needleBytes)
	needle.Header{ID: entry.ID, ContentSize: uint32(needleBytes - needle.Header{}.Size())}.Append(record[:0])
	bodyOffset, err := header.GetBodyOffset()
	require.NoError(c.t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	_, err = file.WriteAt(record, bodyOffset+entry.Offset)
	require.NoError(c.t, errors.Join(err, file.Close()))
}
