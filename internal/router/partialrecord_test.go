package router_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// slowLinkRate, in bytes per second, is that of 10 Mbit/s.
const slowLinkRate = 1_250_000

// checkPhoto has no timeout.
func (f *fixture) checkPhoto(expected servicetest.Photo) {
	if photo, err := f.reader.Read(f.t.Context(), expected.ID); assert.NoError(f.t, err) {
		assert.True(f.t, bytes.Equal(expected.Content, photo.Content), "content of photo %s", expected.ID.Redacted())
		photo.Release()
	}
}

func TestBrokenTransferContinuesAtItsFirstMissingByte(t *testing.T) {
	const size = 400_000
	for name, isSealed := range map[string]bool{"sealed": true, "unsealed": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, size, func(t *testing.T, f *fixture) {
				photo, sources := f.photos[0], f.Servers[:1]
				if !isSealed {
					f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
					photo, sources = f.uploadPhoto(), f.Servers[:3]
				}
				var link *servicetest.SlowLink
				f.reader, link = f.NewSlowReader(slowLinkRate)
				f.reader.DrainHedgeBudget()
				var group sync.WaitGroup
				group.Go(func() { f.checkPhoto(photo) })
				time.Sleep(size / 2 * time.Second / slowLinkRate)
				link.CloseConnections()
				for _, source := range sources[:max(len(sources)-1, 1)] {
					source.Proxy.RejectConnections()
				}
				group.Wait()
				require.InEpsilon(t, size, link.ReceivedBytes.Load(), 0.05)
			})
		})
	}
}

func TestDownloadsOverAFullLinkRepeatFewBytes(t *testing.T) {
	const size = 2_000_000
	runWithFixture(t, 14, size, func(t *testing.T, f *fixture) {
		var link *servicetest.SlowLink
		f.reader, link = f.NewSlowReader(slowLinkRate)
		f.checkPhoto(f.photos[0])
		require.InEpsilon(t, size, link.ReceivedBytes.Swap(0), 0.15, "the first download tests whether other servers are faster")
		for _, photo := range f.photos[1:] {
			f.checkPhoto(photo)
		}
		require.InEpsilon(t, size*len(f.photos[1:]), link.ReceivedBytes.Load(), 0.05)
	})
}

func TestOversubscribedLinkFailsNoRead(t *testing.T) {
	const size, readCount = 100_000, 64
	runWithFixture(t, 14, size, func(t *testing.T, f *fixture) {
		f.reader, _ = f.NewSlowReader(slowLinkRate / 4)
		var group sync.WaitGroup
		for index := range readCount {
			group.Go(func() { f.checkPhoto(f.photos[index%len(f.photos)]) })
		}
		group.Wait()
	})
}

func TestLargePhotoIsDecodedOnceInRanges(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].Proxy.RejectConnections()
		f.reader.DrainHedgeBudget()
		header, err := f.reader.ReadHeader(t.Context(), f.photos[0].ID)
		require.NoError(t, err)
		require.EqualValues(t, largePhotoSize, header.ContentSize)
		require.Equal(t, 1, f.TakeReconstructionCount())
		f.requirePhotos(f.photos[0])
		require.Equal(t, largePhotoSize/planner.RangeSize+1, f.TakeReconstructionCount())
	})
}

func TestCorruptRangeMakesTheReadRequestTheWholeRecord(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].Proxy.RejectConnections()
		corrupt := f.Servers[1:4]
		updateStates(corrupt, func(state *servicetest.State) { state.IsShardCorrupt = true })
		f.requirePhotos(f.photos[0])
	})
}

func TestCorruptPrefixIsNeverReturned(t *testing.T) {
	runWithFixture(t, 14, 400_000, func(t *testing.T, f *fixture) {
		protocol.Read.Handle(f.Servers[0].Node.Server, func(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
			call.Reply.Parts = [][]byte{make([]byte, len(f.photos[0].Content))}
			return nil, nil
		})
		var link *servicetest.SlowLink
		f.reader, link = f.NewSlowReader(slowLinkRate)
		time.AfterFunc(100*time.Millisecond, func() { link.CloseConnections(); f.Servers[0].Proxy.RejectConnections() })
		f.requirePhotos(f.photos[0])
	})
}

func TestServersThatRefuseRangesAreAskedForTheWholeRecord(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:7] {
			protocol.Read.Handle(server.Node.Server, func(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
				if request.Range != nil {
					return nil, errcode.InvalidArgument.Errorf("a field is surplus")
				}
				return server.Service.HandleRead(ctx, call, request)
			})
		}
		f.Servers[0].Proxy.RejectConnections()
		f.requirePhotos(f.photos[0])
	})
}

func TestCachedRangesOfADeletedPhotoAreNotServed(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].Proxy.RejectConnections()
		f.requirePhotos(f.photos[0])
		updateStates(f.Servers, func(state *servicetest.State) { state.Tombstones[f.photos[0].ID] = true })
		for _, server := range f.Servers[1:] {
			request := &protocol.ReadRequest{ID: f.photos[0].ID, Reconstruct: true, Range: &planner.ByteRange{Size: planner.RangeSize}}
			_, err := protocol.Read.Call(t.Context(), f.Master.Client, transport.Peer{Address: server.DirectAddress}, request)
			require.ErrorIs(t, err, errcode.NotFound)
		}
	})
}

func TestRangeOutsideTheRecordIsRefused(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for _, byteRange := range []planner.ByteRange{{Size: 2 * photoSize}, {Offset: 2 * photoSize, Size: 1}, {Offset: -1, Size: 2}, {Offset: 1}, {Offset: 1 << 62, Size: 1 << 62}} {
			for index, server := range f.Servers[:2] {
				request := &protocol.ReadRequest{ID: f.photos[0].ID, Reconstruct: index > 0, Range: &byteRange}
				_, err := protocol.Read.Call(t.Context(), f.Master.Client, transport.Peer{Address: server.DirectAddress}, request)
				require.ErrorIs(t, err, errcode.InvalidArgument, byteRange)
			}
		}
	})
}
