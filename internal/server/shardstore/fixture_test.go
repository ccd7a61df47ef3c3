package shardstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	testVolume     = shardtest.Volume
	testGeneration = 7
	// The file of shard 0 has 1 header block, 3 data blocks and 1 index block.
	dataOffset      = shard.BlockSize
	indexOffset     = 4 * shard.BlockSize
	checksumsOffset = 5 * shard.BlockSize
)

var testNeedles = shardtest.MakeNeedles(10_000, 20_000)

// fixture is one store, and the generation that tests install on it.
type fixture struct {
	*Store
	t          *testing.T
	fs         *memfs.FS
	generation *shardtest.Generation
}

func startFixture(t *testing.T, fs *memfs.FS, paths ...string) *fixture {
	store, err := Open(nodetest.Start(t, fs, clustermap.NewMap(), paths...))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &fixture{Store: store, t: t, fs: fs, generation: shardtest.Encode(t, testGeneration, testNeedles)}
}

// startWithShard returns a store that has received shard 0, and the path of its file.
func startWithShard(t *testing.T) (*fixture, string) {
	f := startFixture(t, memfs.New())
	require.NoError(t, f.installShard(0))
	return f, f.listCopies(testVolume)[0].getPath()
}

func (f *fixture) installShard(shardIndex int) error {
	ctx, transfer := f.t.Context(), f.NewTransfer(f.node.ID, f.generation.GetHeader(shardIndex))
	if err := transfer.Begin(ctx); err != nil {
		return err
	}
	err := f.generation.WriteChunks(shardIndex, func(offset int64, blocks []byte) error { return transfer.WriteBlocks(ctx, offset, blocks) })
	if err != nil {
		return errors.Join(err, transfer.Abort(ctx))
	}
	return transfer.Commit(ctx)
}

func (f *fixture) listReports() []protocol.ShardReport {
	report := protocol.VolumeReport{Volume: testVolume}
	f.CheckVerifiedCopies(testVolume)
	f.FillReport(&report)
	return report.Shards
}

func (f *fixture) getOnlyReport() protocol.ShardReport {
	reports := f.listReports()
	require.Len(f.t, reports, 1)
	return reports[0]
}

func (f *fixture) listFiles() []string {
	names, err := f.node.Directories.List()[0].ListFiles(datadir.Shards)
	require.NoError(f.t, err)
	return names
}

func (f *fixture) requireScrubResult(expectedCorruptCount int) {
	corruptCount, err := f.Scrub(f.t.Context(), testVolume, new(progress.Counter))
	require.NoError(f.t, err)
	require.Equal(f.t, expectedCorruptCount, corruptCount)
}

func (f *fixture) requireReadable() protocol.NeedleLocation {
	location, err := f.Find(testNeedles[0].ID, testGeneration)
	require.NoError(f.t, err)
	section, err := f.GetSection(testVolume, 0, location)
	require.NoError(f.t, err)
	record, err := section.Read()
	require.NoError(f.t, err)
	require.Equal(f.t, testNeedles[0].Record, record.Bytes)
	return location
}
