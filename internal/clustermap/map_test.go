package clustermap

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newPlacement(volume VolumeID, counter uint64, state State) *Placement {
	return &Placement{Volume: volume, Epoch: Epoch{1, counter}, State: state}
}

func TestEntriesOnlyAdvance(t *testing.T) {
	clusterMap := NewMap()
	older := &Route{newPlacement(1, 1, Writable), []Server{{ID: 7, Address: "old", Version: 1}}}
	newer := &Route{newPlacement(1, 2, Sealing), []Server{{ID: 7, Address: "new", Version: 2}}}
	newer.Placement.Members[3] = 7
	clusterMap.MergeRoute(older)
	require.Len(t, clusterMap.ListWritable(), 1)
	clusterMap.MergeRoute(newer)
	clusterMap.MergeRoute(older)
	require.Equal(t, newer, clusterMap.GetRoute(1))
	require.Empty(t, clusterMap.ListWritable())
}

func TestChainOfFollowersConverges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	master, server, reader := NewMap(), NewMap(), NewMap()
	snapshotCount := 0
	for revision := uint64(1); revision <= 3*maxChangeLogLength; revision++ {
		changed := newPlacement(1+VolumeID(random.IntN(500)), revision, Sealed)
		master.ApplyDelta(&Delta{Cursor: Cursor{1, revision}, Placements: []*Placement{changed}})
		if random.IntN(50) > 0 {
			continue
		}
		server.ApplyDelta(getDelta(master, server.Cursor()))
		isReaderOffline := revision > maxChangeLogLength/2 && revision < 2*maxChangeLogLength
		if !isReaderOffline && random.IntN(10) == 0 {
			delta := getDelta(server, reader.Cursor())
			if delta.IsSnapshot {
				snapshotCount++
			}
			reader.ApplyDelta(delta)
			require.Equal(t, master.placements, reader.placements)
		}
	}
	require.Equal(t, 2, snapshotCount, "one at the start, and one after the change log was truncated")
}

func TestWaitForChangeEndsOnTheNextDelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterMap, startTime := NewMap(), time.Now()
		clusterMap.ApplyDelta(&Delta{Cursor: Cursor{2, 5}})
		time.AfterFunc(time.Second, func() { clusterMap.ApplyDelta(&Delta{Cursor: Cursor{1, 9}}) })
		time.AfterFunc(time.Minute, func() { clusterMap.ApplyDelta(&Delta{Cursor: Cursor{3, 1}}) })
		clusterMap.WaitForChange(context.Background(), Cursor{2, 5})
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}

func TestVolumeIDTextAcceptsCaseAndSpace(t *testing.T) {
	var volume VolumeID
	require.NoError(t, volume.UnmarshalText([]byte(" 00ABcdEF\r\n")))
	require.Equal(t, "00abcdef", volume.String())
	require.ErrorContains(t, volume.UnmarshalText([]byte("abcdef")), "8 hexadecimal digits")
}

func getDelta(source *Map, since Cursor) *Delta {
	if delta := source.GetChanges(since, maxChangeLogLength); delta != nil {
		return delta
	}
	return source.GetSnapshot()
}
