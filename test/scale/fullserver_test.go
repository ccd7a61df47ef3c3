package scale

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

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

const needlesPerTombstone = 10

// BenchmarkFullServer starts one real server with about 1,400 shards of 3 GB, among 299 light ones.
// It writes 4 GB of indexes to the temporary directory. The shards' data is sparse.
func BenchmarkFullServer(b *testing.B) {
	const serverCount, volumeCount, connectionCount = 300, 30_000, 8000
	c := newLightCluster(b, serverCount, volumeCount)
	c.meanJobSeconds.Store(math.MaxInt64) // An automatic rebalance must not move the shards away.
	entry := c.servers[0].entry
	photoIDs := c.writeServerFiles()
	c.startNodes(c.servers[1:], time.Hour)
	waitUntil(b, "every volume in the map", func() bool { return c.getStatus().VolumeCounts.Sealed == volumeCount })

	readPhoto := func(client *transport.Client, id photoid.ID) {
		waitUntil(b, "a read of a whole needle", func() bool {
			request := &protocol.ReadRequest{ID: id, SenderTime: time.Now().UnixNano()}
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
	measurePhase(b, "leased", []int{server.PID()}, func() { time.Sleep(15 * time.Second) })
	measureIdleServers(b, []int{server.PID()})

	idleBytes := readUsage(b, server.PID()).residentBytes
	for index := range connectionCount {
		readPhoto(newTransportClient(b), photoIDs[index%len(photoIDs)])
	}
	usage := readUsage(b, server.PID())
	require.Greater(b, int(usage.descriptorCount), connectionCount)
	b.ReportMetric((usage.residentBytes-idleBytes)/connectionCount, "B/connection")
	b.ReportMetric(usage.peakResidentBytes/1e6, "peak-MB")
}

// writeServerFiles writes the shards and journals of servers[0], and returns a photo of each data shard.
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
	directories := c.openServerDirectory()
	defer directories.Close()
	journals, err := tombstone.Open(directories, discardLogger)
	require.NoError(c.t, err)
	for id, volume := range c.servers[0].volumes {
		require.NoError(c.t, journals.GetOrCreate(id, tombstone.Intact).Append(tombstone.Update{Placement: volume.placement, Tombstones: tombstones}))
		manifest.Volume, manifest.Generation = id, volume.placement.Generation
		header := manifest.GetHeader(volume.shards[0].ShardIndex)
		c.writeSparseShard(directories.List()[0].Join(datadir.Shards, header.GetName(1).String()), header, indexPages)
		if header.ShardIndex < clustermap.DataShardCount {
			first := entries[header.ShardIndex*needlesPerShard].ID
			first.Volume = id
			photoIDs = append(photoIDs, first)
		}
	}
	return photoIDs
}

func (c *lightCluster) writeSparseShard(path string, header *shard.Header, indexPages []byte) {
	writer, err := shard.Create(vfs.OS, path, header)
	require.NoError(c.t, err)
	offset := header.GetDataSize(header.ShardIndex)
	for blocks := range slices.Chunk(indexPages, shard.ChunkSize) {
		require.NoError(c.t, writer.WriteBlocks(offset, blocks, header.ComputeChecksums(offset, blocks)))
		offset += int64(len(blocks))
	}
	// Install refuses a file with unwritten blocks.
	require.NoError(c.t, os.Rename(path+vfs.TemporarySuffix, path))
}
