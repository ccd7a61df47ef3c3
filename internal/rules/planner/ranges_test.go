package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptsThatBreakAnywhereDeliverEachByteOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		size := 1 + random.IntN(10*RangeSize)
		ranges := NewRanges(size)
		var claims []Claim
		var added []ByteRange
		for now := scriptStart; ; now = now.Add(time.Millisecond) {
			if rangeCount, _ := ranges.CountMissing(); rangeCount == 0 {
				break
			}
			chosen := ranges.ChooseRange(claims, random.IntN(2) == 0)
			require.Equal(t, chosen, ranges.FindUsefulPart(chosen).limitSize(chosen.Size))
			if claims = append(claims, Claim{chosen, now}); random.IntN(3) > 0 {
				index := random.IntN(len(claims))
				requested := claims[index].Requested
				ranges.RecordBytes(requested.limitSize(random.IntN(2*requested.Size+1)), func(part ByteRange) { added = append(added, part) })
				claims = slices.Delete(claims, index, index+1)
			}
		}
		slices.SortFunc(added, func(a, b ByteRange) int { return a.Offset - b.Offset })
		endOffset := 0
		for _, part := range added {
			require.Equal(t, endOffset, part.Offset)
			endOffset = part.GetEnd()
		}
		require.Equal(t, size, endOffset)
	}
}

func (r ByteRange) limitSize(size int) ByteRange { return ByteRange{r.Offset, min(r.Size, size)} }

func TestHedgesStartAtTheEndAndRepeatTheOldestAttemptLast(t *testing.T) {
	const size, receivedSize = 3 * RangeSize, 1000
	ranges, claims := NewRanges(size), []Claim{{ByteRange{Size: size}, scriptStart}}
	ranges.RecordBytes(ByteRange{Size: receivedSize}, func(ByteRange) {})
	require.Equal(t, ByteRange{receivedSize, size - receivedSize}, ranges.ChooseRange(nil, true))
	require.Equal(t, ByteRange{RangeSize, 2 * RangeSize}, ranges.ChooseRange(claims, true))
	for index, expected := range []ByteRange{{2 * RangeSize, RangeSize}, {RangeSize, RangeSize}, {receivedSize, RangeSize - receivedSize}} {
		require.Equal(t, expected, ranges.ChooseRange(claims, false))
		claims = append(claims, Claim{expected, scriptStart.Add(time.Duration(index + 1))})
	}
	ranges.RecordBytes(ByteRange{2 * RangeSize, 1}, func(ByteRange) {})
	require.Equal(t, ByteRange{receivedSize, 2*RangeSize - receivedSize}, ranges.FindUsefulPart(claims[0].Requested))
}

func TestRangesNeedNeitherLatenessNorTheBudgetNorABackoff(t *testing.T) {
	s := newScript(readPolicy, 1, 4, time.Second)
	s.drainBudget()
	s.demand.Concurrency = 3
	require.Len(t, s.advanceClock(0), 3)
	for range 20 {
		s.finishAttempt(0, Incomplete)
		started := s.advanceClock(0)
		require.Len(t, started, 1)
		require.False(t, started[0].IsHedge)
	}
}
