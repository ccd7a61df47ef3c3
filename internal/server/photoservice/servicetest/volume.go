package servicetest

import (
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
)

const (
	// SealedVolume is the volume that CreateSealedVolume creates.
	SealedVolume clustermap.VolumeID = 1
	// ContentType is the content type of its photos.
	ContentType = "image/jpeg"

	generation clustermap.Generation = 1
)

// Photo is a stored photo.
type Photo struct {
	ID      photoid.ID
	Content []byte
}

// NewPlacement returns the first placement of a writable volume, with slot i on Servers[i].
func (c *Cluster) NewPlacement(volume clustermap.VolumeID, replicaIndexes ...int) clustermap.Placement {
	placement := clustermap.Placement{Volume: volume, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}
	for slot := range placement.Members {
		placement.Members[slot] = c.Servers[slot].Node.ID
	}
	for _, index := range replicaIndexes {
		placement.Replicas = append(placement.Replicas, c.Servers[index].Node.ID)
	}
	return placement
}

// CreateSealedVolume stores SealedVolume with shard i on Servers[i]. Photo i is in data shard i.
func (c *Cluster) CreateSealedVolume(photoSize int) []Photo {
	random := rand.NewChaCha8([32]byte{})
	photos := make([]Photo, clustermap.DataShardCount)
	shards := make([][]byte, 0, clustermap.ShardCount)
	index := map[photoid.ID]protocol.NeedleLocation{}
	for shardIndex := range photos {
		content := make([]byte, photoSize)
		_, _ = random.Read(content) // ChaCha8.Read never fails.
		id := photoid.ID{Volume: SealedVolume, Key: photoid.NewKey(shardIndex, 0), Cookie: random.Uint64(), Checksum: checksum.Compute(content)}
		photos[shardIndex] = Photo{id, content}
		shards = append(shards, encodeRecord(id, ContentType, content))
		index[id] = protocol.NeedleLocation{Generation: generation, RecordSize: uint32(len(shards[0]))}
	}
	for range clustermap.ParityShardCount {
		shards = append(shards, make([]byte, len(shards[0])))
	}
	require.NoError(c.t, erasure.Encode(shards))
	for shardIndex, shard := range shards {
		c.Servers[shardIndex].UpdateState(func(state *State) { state.shardIndex, state.shard, state.index = shardIndex, shard, index })
	}
	placement := c.NewPlacement(SealedVolume)
	placement.State, placement.Generation = clustermap.Sealed, generation
	c.PublishPlacement(placement, c.Servers)
	return photos
}

// MoveShard moves the shard of SealedVolume from source to target. Only Master and informed learn of it.
func (c *Cluster) MoveShard(source, target *Server, informed []*Server) {
	moved := source.GetState()
	target.UpdateState(func(state *State) {
		state.shardIndex, state.shard, state.index = moved.shardIndex, moved.shard, moved.index
	})
	source.UpdateState(func(state *State) { state.shard = nil })
	placement := *c.Master.Map.GetPlacement(SealedVolume)
	placement.Epoch.Counter++
	placement.Members[moved.shardIndex] = target.Node.ID
	c.PublishPlacement(placement, informed)
}
