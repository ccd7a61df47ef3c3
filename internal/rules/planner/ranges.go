package planner

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// RangeSize is the unit in which the attempts of one read divide its record.
const RangeSize = 256 << 10

// ByteRange is a part of a record. The zero value stands for the whole record.
type ByteRange struct{ Offset, Size int }

// GetEnd returns the offset after the last byte.
func (r ByteRange) GetEnd() int { return r.Offset + r.Size }

// Ranges tracks the missing bytes of one record, and divides them among attempts. It is not safe for concurrent use.
type Ranges struct {
	// missing has the missing suffix of each range of RangeSize bytes.
	missing []ByteRange
}

// NewRanges returns the state of a record of size bytes of which nothing has arrived.
func NewRanges(size int) *Ranges {
	ranges := new(Ranges)
	for offset := 0; offset < size; offset += RangeSize {
		ranges.missing = append(ranges.missing, ByteRange{offset, min(RangeSize, size-offset)})
	}
	return ranges
}

// CountMissing returns the number of incomplete ranges, and of their missing bytes.
func (r *Ranges) CountMissing() (rangeCount, size int) {
	for _, missing := range r.missing {
		rangeCount, size = rangeCount+min(missing.Size, 1), size+missing.Size
	}
	return rangeCount, size
}

// RecordBytes registers the bytes that one attempt has received so far, and calls onNew for each part that was missing.
func (r *Ranges) RecordBytes(received ByteRange, onNew func(ByteRange)) {
	for index := received.Offset / RangeSize; index < len(r.missing); index++ {
		missing := &r.missing[index]
		if size := min(missing.Size, received.GetEnd()-missing.Offset); size > 0 && received.Offset <= missing.Offset {
			onNew(ByteRange{missing.Offset, size})
			missing.Offset, missing.Size = missing.Offset+size, missing.Size-size
		}
	}
}

// FindUsefulPart returns the first missing bytes of requested, up to the next ones that have arrived. Its size is zero if none is missing.
func (r *Ranges) FindUsefulPart(requested ByteRange) (useful ByteRange) {
	for _, missing := range r.missing[min(requested.Offset/RangeSize, len(r.missing)):] {
		switch {
		case missing.Offset >= requested.GetEnd(), useful.Size > 0 && missing.Offset != useful.GetEnd():
			return useful
		case useful.Size == 0:
			useful = missing
		default:
			useful.Size += missing.Size
		}
	}
	return useful
}

// Claim is an attempt in flight at a responsive peer.
type Claim struct {
	Requested ByteRange
	StartTime time.Time
}

// ChooseRange returns the bytes for a new attempt. That is the last range on which no attempt works, so that it meets a
// transfer from the front as late as possible. If there is none, it is the range that has waited longest for its latest attempt.
// mayExtend adds the missing bytes before it, as far as no attempt works on them. A range must be missing.
func (r *Ranges) ChooseRange(claims []Claim, mayExtend bool) ByteRange {
	startTimes := make([]time.Time, len(r.missing))
	for _, claim := range claims {
		if useful := r.FindUsefulPart(claim.Requested); useful.Size > 0 && claim.StartTime.After(startTimes[useful.Offset/RangeSize]) {
			startTimes[useful.Offset/RangeSize] = claim.StartTime
		}
	}
	chosenIndex := -1
	for index, missing := range slices.Backward(r.missing) {
		if missing.Size > 0 && (chosenIndex < 0 || startTimes[index].Before(startTimes[chosenIndex])) {
			chosenIndex = index
		}
	}
	chosen := r.missing[chosenIndex]
	for index, missing := range slices.Backward(r.missing[:chosenIndex]) {
		if !mayExtend || !startTimes[index].IsZero() || missing.GetEnd() != chosen.Offset {
			break
		}
		chosen = ByteRange{missing.Offset, missing.Size + chosen.Size}
	}
	return chosen
}

// GetConcurrency returns the number of ranges that each of the readCount reads of a process that are in ranges requests at once.
// Their sources then send as much as for one photo of a few MiB, and only one range of each read adds to a queue.
func GetConcurrency(load Load, readCount int) int {
	if load != Idle {
		return 1
	}
	return max(clustermap.DataShardCount/readCount, 1)
}
