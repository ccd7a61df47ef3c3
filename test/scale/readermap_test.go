package scale

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// BenchmarkReaderMap measures what one reader pays for routes among 30,000 volumes on 300 servers. It
// starts cold and reads, 5% of the shards move, and it reads as much again.
func BenchmarkReaderMap(b *testing.B) {
	const serverCount, volumeCount = 300, 30_000
	cluster, random := servicetest.Start(b, serverCount), rand.New(rand.NewPCG(1, 1))
	for _, server := range cluster.Servers {
		cluster.AnnounceAddress(server, server.DirectAddress)
	}
	ids, placements := make([]photoid.ID, volumeCount), make([]clustermap.Placement, volumeCount)
	for index := range placements {
		placements[index] = clustermap.Placement{
			Volume: clustermap.VolumeID(1<<24 + index), Epoch: clustermap.Epoch{Incarnation: firstIncarnation},
			State: clustermap.Sealed, Generation: clustermap.Generation(random.Uint64()),
		}
		ids[index] = cluster.StoreUpload(placements[index].Volume, servicetest.ContentType, []byte{1})
	}
	moveSlots(cluster, placements, 1, random)
	zipf := rand.NewZipf(random, 1.01, 1, volumeCount-1)
	samplers := map[string]func() int{"uniform": func() int { return random.IntN(volumeCount) }, "zipf": func() int { return int(zipf.Uint64()) }}
	for _, popularity := range slices.Sorted(maps.Keys(samplers)) {
		for _, readCount := range []int{200, 10_000, 100_000} {
			b.Run(fmt.Sprint(popularity, "/reads=", readCount), func(b *testing.B) {
				coldReader := cluster.NewReader()
				for index := range readCount {
					if index == readCount/2 {
						moveSlots(cluster, placements, 0.05, random)
					}
					photo, err := coldReader.Read(b.Context(), ids[samplers[popularity]()])
					require.NoError(b, err)
					photo.Release()
				}
				counters := coldReader.GetCounters()
				b.ReportMetric(float64(counters.LookupCount+counters.RedirectCount), "misses")
				b.ReportMetric(float64(counters.MapBytes)/1e6, "map-MB")
			})
		}
	}
}

// moveSlots gives a fraction of the slots to random servers. Slot 0 serves the volume's photo.
func moveSlots(cluster *servicetest.Cluster, placements []clustermap.Placement, fraction float64, random *rand.Rand) {
	// A real rebalance outlasts a fetch in flight, the reader's fetch interval and the servers' cached snapshots.
	time.Sleep(2 * time.Second)
	delta := &clustermap.Delta{Cursor: cluster.Servers[0].Node.Map.Cursor()}
	delta.Cursor.Revision++
	for index, moved := range placements {
		for slot := range moved.Members {
			for isMoving := random.Float64() < fraction; isMoving; {
				if target := cluster.Servers[random.IntN(len(cluster.Servers))].Node.ID; !moved.HasMember(target) {
					moved.Members[slot], isMoving = target, false
				}
			}
		}
		if moved.Members != placements[index].Members {
			moved.Epoch.Counter, moved.Replicas = moved.Epoch.Counter+1, []clustermap.ServerID{moved.Members[0]}
			placements[index], delta.Placements = moved, append(delta.Placements, &moved)
		}
	}
	for _, server := range cluster.Servers {
		server.Node.Map.ApplyDelta(delta)
	}
}
