package saturation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// photoKilobytes lists the photos of each data shard. Their mean is 300 KB.
var photoKilobytes = [...]int{60, 75, 90, 105, 125, 140, 160, 175, 190, 240, 320, 400, 480, 560, 1380}

// volume is a sealed volume whose photos consist of zeros, so that it stores only the coded headers.
type volume struct {
	placement *clustermap.Placement
	photos    []photoid.ID
	// stripes is indexed by a key's sequence.
	stripes []stripe
}

// stripeSpacing is the distance between the offsets of two photos in a shard.
const stripeSpacing = 1 << 26

// stripe is one photo of each data shard, all of one size.
type stripe struct {
	recordSize int
	prefixes   [][]byte
}

func newVolume(t *testing.T, placement *clustermap.Placement) *volume {
	v := &volume{placement: placement}
	for _, kilobytes := range photoKilobytes {
		v.photos = append(v.photos, v.addStripe(t, kilobytes*1000)...)
	}
	return v
}

// addStripe returns new photos of size bytes.
func (v *volume) addStripe(t *testing.T, size int) (photos []photoid.ID) {
	var added stripe
	contentChecksum := checksum.Compute(make([]byte, size))
	for shardIndex := range clustermap.DataShardCount {
		id := photoid.ID{Volume: v.placement.Volume, Key: photoid.NewKey(shardIndex, uint32(len(v.stripes))), Cookie: photoid.NewCookie(), Checksum: contentChecksum}
		photos = append(photos, id)
		added.prefixes = append(added.prefixes, needle.Header{ID: id, ContentSize: uint32(size)}.Append(nil))
	}
	added.recordSize = len(added.prefixes[0]) + size
	for range clustermap.ParityShardCount {
		added.prefixes = append(added.prefixes, make([]byte, len(added.prefixes[0])))
	}
	require.NoError(t, erasure.Encode(added.prefixes))
	v.stripes = append(v.stripes, added)
	return photos
}

// sparseFile holds prefix, followed by zeros.
type sparseFile struct {
	vfs.File
	prefix []byte
}

func (f sparseFile) ReadAt(destination []byte, offset int64) (int, error) {
	clear(destination)
	copy(destination, f.prefix[min(int(offset), len(f.prefix)):])
	return len(destination), nil
}

// shardStore is the photoservice.Shards of one server.
type shardStore struct {
	server  clustermap.ServerID
	volumes map[clustermap.VolumeID]*volume
}

func (s shardStore) HasShard(id clustermap.VolumeID, _ clustermap.Generation, shardIndex int) bool {
	return s.volumes[id].placement.Members[shardIndex] == s.server
}

func (s shardStore) Find(id photoid.ID, generation clustermap.Generation) (protocol.NeedleLocation, error) {
	sequence := id.Key.Sequence()
	return protocol.NeedleLocation{Generation: generation, Offset: int64(sequence) * stripeSpacing, RecordSize: uint32(s.volumes[id.Volume].stripes[sequence].recordSize)}, nil
}

func (s shardStore) FindRecord(_ context.Context, id photoid.ID, generation clustermap.Generation, _ int64) (vfs.Section, error) {
	location, err := s.Find(id, generation)
	if err != nil {
		return vfs.Section{}, err
	}
	return s.GetSection(id.Volume, id.Key.ShardIndex(), location)
}

func (s shardStore) GetSection(id clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) (vfs.Section, error) {
	file := sparseFile{prefix: s.volumes[id].stripes[location.Offset/stripeSpacing].prefixes[shardIndex]}
	return vfs.Section{File: file, Offset: location.Offset % stripeSpacing, Length: int64(location.RecordSize)}, nil
}

func (shardStore) VerifyRange(clustermap.VolumeID, int, protocol.NeedleLocation) error { return nil }

type emptyReplicaStore struct{}

func (emptyReplicaStore) Find(photoid.ID) (vfs.Section, error) { return vfs.Section{}, errcode.Moved }
func (emptyReplicaStore) VerifyNeedle(photoid.ID)              {}
