package shardstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

func TestOnlyJobsWaitForCongestedDisk(t *testing.T) {
	f, _ := startWithShard(t)
	location, transfer := f.requireReadable(), f.NewTransfer(f.node.ID, f.generation.GetHeader(1))
	require.NoError(t, transfer.Begin(t.Context()))
	section, err := f.GetSection(testVolume, 0, location)
	require.NoError(t, err)
	recordSlowRead := func() { section.Throttle.RecordRead(time.Now().Add(-time.Second)) }

	// A step that has to wait fails at once with this context.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	recordSlowRead()
	_, err = f.FetchBlocks(ctx, f.node.ID, f.generation.GetHeader(0), 0, shard.BlockSize)
	require.ErrorIs(t, err, context.Canceled)
	recordSlowRead()
	require.ErrorIs(t, transfer.WriteBlocks(ctx, 0, f.generation.Bodies[1][:shard.BlockSize]), context.Canceled)
	require.NoError(t, transfer.WriteBlocks(ctx, 0, nil))
	require.False(t, f.getOnlyReport().IsCorrupt)
	f.requireReadable()
}
