package shardstore

import (
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func (f *fixture) beginPartialTransfer() *Transfer {
	transfer := f.NewTransfer(f.node.ID, f.generation.GetHeader(0))
	require.NoError(f.t, transfer.Begin(f.t.Context()))
	require.NoError(f.t, transfer.WriteBlocks(f.t.Context(), 0, f.generation.Bodies[0][:shard.BlockSize]))
	return transfer
}

func TestCrashAtEveryStepLeavesWholeShardOrNone(t *testing.T) {
	f := startFixture(t, memfs.New())
	var snapshots []*memfs.FS
	f.fs.SetHook(func(memfs.Operation, string) error {
		snapshots = append(snapshots, f.fs.Crash())
		for range 5 {
			snapshots = append(snapshots, f.fs.CrashTorn(uint64(len(snapshots))))
		}
		return nil
	})
	require.NoError(t, f.installShard(0))
	f.fs.SetHook(nil)
	startFixture(t, f.fs.Crash()).requireReadable()
	outcomeCounts := map[int]int{}
	for _, snapshot := range snapshots {
		restarted := startFixture(t, snapshot)
		restarted.requireScrubResult(0)
		require.Len(t, restarted.listFiles(), len(restarted.listReports()))
		outcomeCounts[len(restarted.listReports())]++
	}
	require.Len(t, outcomeCounts, 2)
}

func TestFullDiskAtEveryStepLeavesNoFile(t *testing.T) {
	f := startFixture(t, memfs.New())
	for callIndex := 0; ; callIndex++ {
		hasFailed := f.fs.FailCall(callIndex, syscall.ENOSPC)
		err := f.installShard(0)
		if !hasFailed() {
			require.NoError(t, err)
			require.Greater(t, callIndex, 6)
			return
		}
		require.Equal(t, errcode.OutOfSpace, errcode.Classify(err))
		require.Empty(t, f.listFiles())
		require.Empty(t, f.ListVolumes())
		require.Empty(t, f.transfers)
	}
}

func TestPartialTransferIsNotInstalled(t *testing.T) {
	f := startFixture(t, memfs.New())
	require.ErrorIs(t, f.beginPartialTransfer().Commit(t.Context()), errcode.Conflict)
	require.Empty(t, f.listFiles())
}

func TestAbandonedTransferExpires(t *testing.T) {
	f := startFixture(t, memfs.New())
	transfer := f.beginPartialTransfer()
	f.runMaintenance(time.Now())
	require.Len(t, f.listFiles(), 1)
	f.runMaintenance(time.Now().Add(transferExpiry))
	require.Empty(t, f.listFiles())
	require.ErrorIs(t, transfer.WriteBlocks(t.Context(), 0, f.generation.Bodies[0]), errcode.Conflict)
	require.ErrorIs(t, transfer.Commit(t.Context()), errcode.Conflict)
}

// An open file would keep the disk from being unmounted.
func TestTransferToAFailedDirectoryClosesItsFile(t *testing.T) {
	f := startFixture(t, memfs.New())
	f.beginPartialTransfer()
	incoming := slices.Collect(maps.Values(f.transfers))[0]
	writer := incoming.writer
	incoming.stored.directory.MarkFailed(syscall.EIO)
	f.runMaintenance(time.Now())
	require.Eventually(t, func() bool {
		defer incoming.acquireExclusiveLock()()
		return incoming.writer == nil
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, writer.Close(), os.ErrClosed)
	require.Empty(t, f.transfers)
}

func TestSecondEncodingOfGenerationIsRefused(t *testing.T) {
	installed, _ := startWithShard(t)
	receiving := startFixture(t, memfs.New())
	receiving.beginPartialTransfer()
	for _, f := range []*fixture{installed, receiving} {
		f.generation = shardtest.Encode(t, testGeneration, testNeedles[:1])
		require.ErrorIs(t, f.installShard(1), errcode.Conflict)
	}
}

func TestBeginRefusesInvalidOrExcessTransfers(t *testing.T) {
	f := startFixture(t, memfs.New())
	require.ErrorIs(t, f.installShard(14), errcode.Corrupt)
	for range maxTransferCount {
		f.beginPartialTransfer()
	}
	require.ErrorIs(t, f.installShard(0), errcode.Overloaded)
	f.generation.Cluster++
	require.ErrorIs(t, f.installShard(0), errcode.Conflict)
}
