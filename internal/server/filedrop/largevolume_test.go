package filedrop

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestCallsToAWitnessDoNotGrowWithTheVolume(t *testing.T) {
	const count = 2*maxPageLength + 1
	clusterMap := clustermap.NewMap()
	witness := nodetest.Start(t, memfs.New(), clusterMap)
	files := volumeFiles{&Service{Config: Config{Node: nodetest.Start(t, memfs.New(), clusterMap)}}, 1}
	errTooLarge := errcode.Overloaded.Errorf("request is too large")
	var failsLastPage atomic.Bool
	var mergedCount atomic.Int64
	// The witness lacks the first needle of each page.
	protocol.FindMissingNeedles.Handle(witness.Server, func(_ context.Context, _ *transport.Call, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
		if len(request.Needles) > maxPageLength || len(request.Needles) == 1 && failsLastPage.Load() {
			return nil, errTooLarge
		}
		return &protocol.FindMissingNeedlesResponse{Missing: request.Needles[:1], StoredCount: len(request.Needles) - 1}, nil
	})
	protocol.MergeTombstones.Handle(witness.Server, func(_ context.Context, _ *transport.Call, request *protocol.MergeTombstonesRequest) (*protocol.Empty, error) {
		length := len(request.Tombstones) / tombstone.EncodedSize
		if length > maxPageLength || length == 1 && failsLastPage.Load() {
			return nil, errTooLarge
		}
		mergedCount.Add(int64(length))
		return nil, nil
	})
	request := &protocol.FindMissingNeedlesRequest{Volume: 1, Generation: 1}
	for key := range photoid.Key(count) {
		request.Needles = append(request.Needles, photoid.ID{Volume: 1, Key: key})
	}
	servers, tombstones := []clustermap.ServerID{witness.ID}, make([]tombstone.Tombstone, count)

	response, err := files.FindMissingNeedles(t.Context(), witness.ID, request)
	require.NoError(t, err)
	require.Equal(t, []photoid.ID{request.Needles[0], request.Needles[maxPageLength], request.Needles[count-1]}, response.Missing)
	require.Equal(t, count-3, response.StoredCount)
	require.Equal(t, servers, files.MergeTombstones(t.Context(), slices.Clone(servers), tombstones))
	require.EqualValues(t, count, mergedCount.Load())

	failsLastPage.Store(true)
	_, err = files.FindMissingNeedles(t.Context(), witness.ID, request)
	require.ErrorIs(t, err, errcode.Overloaded)
	require.Empty(t, files.MergeTombstones(t.Context(), servers, tombstones))
}

func TestVerificationsAreBoundedPerVolumeAndByTheirNeedles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newVerificationLimiter()
		admitWithinASecond := func(volume clustermap.VolumeID, needleCount int64) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return limiter.admitVerification(ctx, volume, needleCount)
		}
		releaseHung, err := admitWithinASecond(1, 2*maxListedNeedleCount)
		require.NoError(t, err, "one verification of any size must run")
		_, err = admitWithinASecond(1, 0)
		require.ErrorIs(t, err, errcode.Conflict)
		_, err = admitWithinASecond(2, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.Sleep(admissionLifetime)
		release, err := admitWithinASecond(1, 1)
		require.NoError(t, err, "a hung verification must not block others for good")
		releaseHung()
		_, err = admitWithinASecond(1, 1)
		require.ErrorIs(t, err, errcode.Conflict)
		release()
		release, err = admitWithinASecond(2, maxListedNeedleCount)
		require.NoError(t, err)
		release()
	})
}
