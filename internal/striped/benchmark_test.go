package striped

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/erasure"
	"github.com/bellhaven-photos/bellstore/internal/needle"
	"github.com/bellhaven-photos/bellstore/internal/needleindex"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
	"github.com/bellhaven-photos/bellstore/internal/vfs"
)

const serverCount = 15

type layout struct {
	name         string
	appendRecord func(shards [][]byte, id photoid.ID, record []byte) (offset int64)
	readRecord   func(*Volume, context.Context, needleindex.Entry) (*buffer.Buffer, error)
}

var layouts = []layout{
	{"whole", appendWholeRecord, readWholeRecord},
	{"striped", func(shards [][]byte, _ photoid.ID, record []byte) int64 { return AppendRecord(shards, record) }, (*Volume).ReadRecord},
}

func appendWholeRecord(shards [][]byte, id photoid.ID, record []byte) int64 {
	shard := &shards[id.Key.ShardIndex()]
	*shard = append(*shard, record...)
	return int64(len(*shard) - len(record))
}

func readWholeRecord(v *Volume, ctx context.Context, entry needleindex.Entry) (*buffer.Buffer, error) {
	shardIndex := entry.ID.Key.ShardIndex()
	if v.Holders[shardIndex].Address != "" {
		return v.readRange(ctx, entry, shardIndex)
	}
	record := buffer.Get(int(entry.RecordSize))
	var outputs [clustermap.ShardCount][]byte
	outputs[shardIndex] = record.Bytes
	return record, v.decodeRanges(ctx, entry, &outputs)
}

// cluster is serverCount servers that can each serve all 14 shard files of one volume.
type cluster struct {
	layout
	entries                  []needleindex.Entry
	files                    []vfs.File
	peers                    []transport.Peer
	client                   *transport.Client
	requestCount, shardBytes atomic.Int64
}

func (c *cluster) writeShards(b *testing.B, photoCount int, drawSize func(*rand.Rand) int) {
	source := rand.NewChaCha8([32]byte{})
	shards, shardSize := make([][]byte, clustermap.ShardCount), 0
	for index := range photoCount {
		content := make([]byte, drawSize(rand.New(source)))
		_, _ = source.Read(content)
		id := photoid.ID{Volume: 1, Key: photoid.NewKey(index%clustermap.DataShardCount, 0), Cookie: uint64(index), Checksum: checksum.Compute(content)}
		record := append(needle.Header{ID: id, ContentSize: uint32(len(content))}.Append(nil), content...)
		c.entries = append(c.entries, needleindex.Entry{ID: id, Offset: c.appendRecord(shards, id, record), RecordSize: uint32(len(record))})
		shardSize = max(shardSize, len(shards[id.Key.ShardIndex()]))
	}
	for index, shard := range shards {
		shards[index] = append(shard, make([]byte, shardSize-len(shard))...)
	}
	require.NoError(b, erasure.Encode(shards))
	for _, shard := range shards {
		file, err := vfs.OS.Create(filepath.Join(b.TempDir(), "shard"))
		require.NoError(b, err)
		b.Cleanup(func() { _ = file.Close() })
		_, err = file.WriteAt(shard, 0)
		require.NoError(b, err)
		c.files = append(c.files, file)
	}
}

func (c *cluster) startServers(b *testing.B) {
	c.client = transport.NewClient(transport.ClientConfig{})
	b.Cleanup(c.client.Close)
	for range serverCount {
		listener, err := transport.Listen(":0", transport.Security{})
		require.NoError(b, err)
		server := transport.NewServer(transport.ServerConfig{})
		protocol.ReadRange.Handle(server, func(_ context.Context, call *transport.Call, request *protocol.ReadRangeRequest) (*protocol.ReadRangeResponse, error) {
			call.Reply.Section = vfs.Section{File: c.files[request.ShardIndex], Offset: request.Location.Offset, Length: int64(request.Location.RecordSize)}
			c.requestCount.Add(1)
			c.shardBytes.Add(call.Reply.Section.Length)
			return nil, nil
		})
		go func() { _ = server.Serve(listener, nil) }()
		b.Cleanup(func() { _ = server.Shutdown(b.Context()) })
		c.peers = append(c.peers, transport.Peer{Address: listener.Addr().String()})
	}
}

// drawVolume places the shards on consecutive servers from a random one. The first downCount servers are down.
func (c *cluster) drawVolume(downCount int) *Volume {
	volume, firstIndex := &Volume{Transport: c.client}, rand.IntN(serverCount)
	for shardIndex := range volume.Holders {
		if serverIndex := (firstIndex + shardIndex) % serverCount; serverIndex >= downCount {
			volume.Holders[shardIndex] = c.peers[serverIndex]
		}
	}
	return volume
}

func (c *cluster) measureReads(b *testing.B, downCount int) {
	var servedBytes atomic.Int64
	b.SetParallelism(4)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			entry := c.entries[rand.IntN(len(c.entries))]
			record, err := c.readRecord(c.drawVolume(downCount), b.Context(), entry)
			if err == nil {
				_, _, err = needle.Verify(entry.ID, record.Bytes)
			}
			assert.NoError(b, err)
			servedBytes.Add(int64(entry.RecordSize))
			record.Release()
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
	b.ReportMetric(float64(c.requestCount.Swap(0))/float64(b.N), "requests/read")
	b.ReportMetric(float64(c.shardBytes.Swap(0))/float64(servedBytes.Load()), "shard-B/B")
}

func drawStandardSize(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < 60:
		return 50_000 + random.IntN(150_000)
	case percentile < 93:
		return 200_000 + random.IntN(400_000)
	}
	return 600_000 + random.IntN(1_400_000)
}

// BenchmarkLayouts alternates the layouts for 3 rounds, healthy and with 1 server in 15 down.
func BenchmarkLayouts(b *testing.B) {
	for _, dataset := range []struct {
		name       string
		photoCount int
		drawSize   func(*rand.Rand) int
	}{
		{"2KB", 20_000, func(*rand.Rand) int { return 2_000 }},
		{"standard", 1_500, drawStandardSize},
		{"20MB", 20, func(*rand.Rand) int { return 20_000_000 }},
	} {
		b.Run(dataset.name, func(b *testing.B) {
			clusters := []*cluster{{layout: layouts[0]}, {layout: layouts[1]}}
			for _, c := range clusters {
				c.writeShards(b, dataset.photoCount, dataset.drawSize)
				c.startServers(b)
			}
			for _, downCount := range []int{0, 0, 0, 1, 1, 1} {
				for _, c := range clusters {
					b.Run(fmt.Sprintf("down=%d/%s", downCount, c.name), func(b *testing.B) { c.measureReads(b, downCount) })
				}
			}
		})
	}
}
