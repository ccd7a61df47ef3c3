package wholecluster

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	scenarios["oracle-decodes-only-from-ten-shards"] = (*cluster).checkDecodingOfOracle
}

func (c *cluster) checkDecodingOfOracle(_, sealed roles) {
	c.stopNodes(kill, c.listNodes()...)
	c.runLocked(func() {
		checked, servers := c.listLivePhotos(sealed.volume)[0], c.servers
		defer func() { c.servers = servers }()
		others := slices.Delete(slices.Clone(sealed.members), checked.id.Key.ShardIndex(), checked.id.Key.ShardIndex()+1)
		for _, count := range []int{clustermap.DataShardCount, clustermap.DataShardCount - 1} {
			c.servers = others[len(others)-count:]
			require.Equal(c.t, count == clustermap.DataShardCount, c.isDecodable(checked), "%d shards", count)
		}
	})
	c.startNodes(c.listNodes()...)
}

// isDecodable reports whether 10 intact shard files of one generation, without that of checked, yield its record. It needs c.mutex.
func (c *cluster) isDecodable(checked *photo) bool {
	id, generations := checked.id, map[clustermap.Generation]*[clustermap.ShardCount][]byte{}
	for _, server := range slices.Concat(c.servers, c.clones) {
		for path, contents := range server.fs.ReadFiles() {
			name, isShard := shard.ParseName(filepath.Base(path))
			if !isShard || name.Volume != id.Volume || name.ShardIndex == id.Key.ShardIndex() || strings.HasPrefix(path, lostDirectory) {
				continue
			}
			if generations[name.Generation] == nil {
				generations[name.Generation] = new([clustermap.ShardCount][]byte)
			}
			if data := c.readShardData(contents); data != nil {
				generations[name.Generation][name.ShardIndex] = data
			}
		}
	}
	for _, sources := range generations {
		var outputs [clustermap.ShardCount][]byte
		size := len(slices.MaxFunc(sources[:], func(a, b []byte) int { return len(a) - len(b) }))
		outputs[id.Key.ShardIndex()] = make([]byte, size)
		if size > 0 && erasure.Reconstruct(sources, &outputs) == nil && bytes.Contains(outputs[id.Key.ShardIndex()], checked.getRecord()) {
			return true
		}
	}
	return false
}

// readShardData returns the data of a shard file, padded to the size of a parity shard, or nil if the file is damaged.
func (c *cluster) readShardData(contents []byte) []byte {
	fs := memfs.New()
	require.NoError(c.t, vfs.ReplaceFile(fs, "/shard", contents))
	file, err := shard.Open(fs, "/shard")
	if err != nil {
		return nil
	}
	defer file.Close()
	offset, err := file.Header.GetBodyOffset()
	size := file.Header.GetDataSize(file.Header.ShardIndex)
	if err != nil || file.VerifyRange(0, size) != nil {
		return nil
	}
	padded := make([]byte, file.Header.GetDataSize(clustermap.DataShardCount))
	copy(padded, contents[offset:offset+size])
	return padded
}
