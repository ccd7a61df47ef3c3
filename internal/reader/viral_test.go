package reader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/hedge"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestViralPhotoSpreadsOnlyWhileItsReadsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := viralSet{otherLatencies: hedge.NewMedianTracker()}
		viralID, otherID := photoid.ID{Volume: 1, Cookie: 1}, photoid.ID{Volume: 1, Cookie: 2}
		for range 1000 {
			set.recordReply(otherID, false, 10*time.Millisecond)
		}
		set.recordReply(otherID, false, time.Second)
		require.False(t, set.hasPhoto(otherID), "a stalled photo that is not viral")

		for range 1000 {
			set.recordReply(viralID, true, 100*time.Millisecond)
		}
		require.False(t, set.hasPhoto(viralID), "10 times the median is not a stall")
		set.recordReply(viralID, true, 300*time.Millisecond)
		require.True(t, set.hasPhoto(viralID), "viral reads must not raise the median")

		for range 2 {
			time.Sleep(viralLifetime / 2)
			set.recordReply(viralID, true, time.Millisecond)
		}
		require.False(t, set.hasPhoto(viralID), "the owner has recovered")
	})
}
