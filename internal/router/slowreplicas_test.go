package router_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// checkReadsBesideSlowReplicas delays the 3 replicas of an unsealed volume, reads it at unsealedRate per second,
// and returns an error unless the photos of their shards of the sealed volume are reconstructed in time.
func checkReadsBesideSlowReplicas(f *fixture, unsealedRate int) error {
	const loadDuration = 3 * time.Second
	f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
	unsealedIDs := make([]photoid.ID, unsealedRate)
	for index := range unsealedIDs {
		unsealedIDs[index] = f.uploadPhoto().ID
	}
	updateStates(f.Servers[:clustermap.ReplicaCount], func(state *servicetest.State) {
		state.DiskRate, state.DiskDelay, state.BarrierDelay = 10_000, time.Minute, time.Minute
	})
	readPhoto := func(ctx context.Context, id photoid.ID) error {
		photo, err := f.reader.Read(ctx, id)
		if err == nil {
			photo.Release()
		}
		return err
	}
	var unsealedReads sync.WaitGroup
	defer unsealedReads.Wait()
	for index := range unsealedRate * int(2*loadDuration/time.Second) {
		unsealedReads.Go(func() {
			time.Sleep(time.Duration(index) * time.Second / time.Duration(unsealedRate))
			_ = readPhoto(f.t.Context(), unsealedIDs[index%len(unsealedIDs)])
		})
	}
	time.Sleep(loadDuration)
	for _, sealed := range f.photos[:clustermap.ReplicaCount] {
		if err := checkConcurrentReads(f.t.Context(), 1, func(ctx context.Context) error { return readPhoto(ctx, sealed.ID) }); err != nil {
			return err
		}
	}
	return nil
}

func TestReadsOfAVolumeWithThreeSlowReplicasDelayNoOtherVolume(t *testing.T) {
	runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
		require.NoError(t, checkReadsBesideSlowReplicas(f, 100))
	})
}
