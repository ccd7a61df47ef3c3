package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// BenchmarkRead measures the fixed cost of a healthy read, the server's side included.
func BenchmarkRead(b *testing.B) {
	f := newFixture(b, servicetest.Start(b, 14), photoSize)
	f.AnnounceAddress(f.Servers[0], f.Servers[0].DirectAddress)
	direct := f.NewReader()
	b.ReportAllocs()
	for b.Loop() {
		photo, err := direct.Read(b.Context(), f.photos[0].ID)
		require.NoError(b, err)
		photo.Release()
	}
}

// BenchmarkClone measures the memory of an idle logical reader.
func BenchmarkClone(b *testing.B) {
	f := newFixture(b, servicetest.Start(b, 14), photoSize)
	b.ReportAllocs()
	for b.Loop() {
		f.reader = f.reader.Clone()
	}
}
