package reader_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/photoservice/servicetest"
)

// BenchmarkRead measures the fixed cost of a healthy read, the server's side included.
func BenchmarkRead(b *testing.B) {
	f := newFixture(b, 14, photoSize)
	f.AnnounceAddress(f.Servers[0], f.Servers[0].DirectAddress)
	direct := f.NewReader()
	b.ReportAllocs()
	for b.Loop() {
		photo, err := direct.Read(b.Context(), f.photos[0].ID, 0)
		require.NoError(b, err)
		photo.Release()
	}
}

// BenchmarkClone measures the memory of an idle logical reader.
func BenchmarkClone(b *testing.B) {
	f := newFixture(b, 14, photoSize)
	b.ReportAllocs()
	for b.Loop() {
		f.reader = f.reader.Clone()
	}
}

// BenchmarkMapTraffic measures what a cold reader pays for routes, with uniform reads of 30,000 volumes.
func BenchmarkMapTraffic(b *testing.B) {
	const volumeCount, firstVolume clustermap.VolumeID = 30_000, 1 << 20
	f := newFixture(b, 14, photoSize)
	ids := make([]photoid.ID, volumeCount)
	for index := range volumeCount {
		f.PublishPlacement(f.NewPlacement(firstVolume+index, 0, 1, 2), f.Servers)
		ids[index] = f.StoreUpload(firstVolume+index, servicetest.ContentType, []byte{1})
	}
	for _, readCount := range []int{100, 5_000, 60_000} {
		b.Run(fmt.Sprintf("reads=%d", readCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				cold := f.NewReader()
				for range readCount {
					_, err := cold.Read(b.Context(), ids[random.IntN(len(ids))], 0)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(cold.GetCounters().LookupCount), "lookups")
				b.ReportMetric(float64(cold.GetCounters().MapBytes), "map-bytes")
			}
		})
	}
}
