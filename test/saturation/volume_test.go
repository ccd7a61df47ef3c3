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
	// stripes is indexed by a key's sequence, and by a location's offset.
	stripes [len(photoKilobytes)]struct {
		recordSize int
		prefixes   [][]byte
	}
}

func newVolume(t *testing.T, placement *clustermap.Placement) *volume {
	v := &volume{placement: placement}
	for sequence, kilobytes := range photoKilobytes {
		stripe, size := &v.stripes[sequence], kilobytes*1000
		contentChecksum := checksum.Compute(make([]byte, size))
		for shardIndex := range clustermap.DataShardCount {
			id := photoid.ID{Volume: placement.Volume, Key: photoid.NewKey(shardIndex, uint32(sequence)), Cookie: photoid.NewCookie(), Checksum: contentChecksum}
			v.photos = append(v.photos, id)
			stripe.prefixes = append(stripe.prefixes, needle.Header{ID: id, ContentSize: uint32(size)}.Append(nil))
		}
		stripe.recordSize = len(stripe.prefixes[0]) + size
		for range clustermap.ParityShardCount {
			stripe.prefixes = append(stripe.prefixes, make([]byte, len(stripe.prefixes[0])))
		}
		require.NoError(t, erasure.Encode(stripe.prefixes))
	}
	return v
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
	return protocol.NeedleLocation{Generation: generation, Offset: int64(sequence), RecordSize: uint32(s.volumes[id.Volume].stripes[sequence].recordSize)}, nil
}

func (s shardStore) FindRecord(_ context.Context, id photoid.ID, generation clustermap.Generation, _ int64) (vfs.Section, error) {
	location, err := s.Find(id, generation)
	if err != nil {
		return vfs.Section{}, err
	}
	return s.GetSection(id.Volume, id.Key.ShardIndex(), location)
}

func (s shardStore) GetSection(id clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) (vfs.Section, error) {
	return vfs.Section{File: sparseFile{prefix: s.volumes[id].stripes[location.Offset].prefixes[shardIndex]}, Length: int64(location.RecordSize)}, nil
}

func (shardStore) VerifyRange(clustermap.VolumeID, int, protocol.NeedleLocation) error { return nil }

type emptyReplicaStore struct{}

func (emptyReplicaStore) Find(photoid.ID) (vfs.Section, error) { return vfs.Section{}, errcode.Moved }
func (emptyReplicaStore) VerifyNeedle(photoid.ID)              {}
