package router

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// partialRecord collects the bytes of one record from several attempts. They are unverified.
type partialRecord struct {
	*planner.Ranges
	contents *buffer.Buffer
	// hasCompleteRange is set once an attempt has delivered all of its range.
	hasCompleteRange bool
}

func newPartialRecord(size int) *partialRecord {
	return &partialRecord{Ranges: planner.NewRanges(size), contents: buffer.Get(size)}
}

// getRequested returns the bytes that started has asked for.
func (p *partialRecord) getRequested(started *readAttempt) planner.ByteRange {
	if started.Range.Size == 0 {
		return planner.ByteRange{Size: len(p.contents.Bytes)}
	}
	return started.Range
}

// copyBytes takes the missing ones of the bytes that started has received, and reports whether there were any.
func (p *partialRecord) copyBytes(started *readAttempt, received []byte) (hasNewBytes bool) {
	p.RecordBytes(planner.ByteRange{Offset: started.Range.Offset, Size: len(received)}, func(added planner.ByteRange) {
		copy(p.contents.Bytes[added.Offset:added.GetEnd()], received[added.Offset-started.Range.Offset:])
		hasNewBytes = true
	})
	return hasNewBytes
}

// limitTransfer ends the transfer of started where it would repeat bytes. It returns false if it can add none.
func (p *partialRecord) limitTransfer(started *readAttempt) (isUseful bool) {
	useful := p.FindUsefulPart(p.getRequested(started))
	if useful.Size > 0 {
		started.RangeIndex = useful.Offset / planner.RangeSize
		started.Transfer.SetLimit(useful.GetEnd() - started.Range.Offset)
	}
	return useful.Size > 0
}

// divideRecord makes the later attempts request only missing bytes, unless the read cannot use ranges.
func (r *recovery) divideRecord() {
	size := r.state.Load().recordSize
	if r.isHeaderOnly {
		size = min(size, needle.MaxHeaderSize)
	}
	if r.partial == nil && size > 0 && !r.needsWholeRecord {
		r.partial = newPartialRecord(size)
		r.dividedReadCount.Add(1)
	}
}

// discardRanges cancels the attempts that could only add to the partial record.
func (r *recovery) discardRanges() {
	if r.partial == nil {
		return
	}
	for _, running := range r.ListAttempts() {
		if running.Transfer.SetLimit(0); running.Range.Size > 0 {
			r.CancelAttempt(running)
		}
	}
	r.partial.contents.Release()
	r.partial = nil
	r.dividedReadCount.Add(-1)
}

// collectBytes adds what started has received to the partial record. The time of a read runs from its latest new byte.
func (r *recovery) collectBytes(started *readAttempt, received []byte) {
	if r.partial != nil && r.partial.copyBytes(started, received) {
		r.ExtendDeadline(time.Now().Add(planner.ReadTimeout))
	}
}

// recordRange takes a range, or the refusal to send one.
func (r *recovery) recordRange(result readResult) {
	if r.Finish(result.Attempt, planner.Incomplete); result.Err != nil {
		r.needsWholeRecord = true
		r.discardRanges()
	} else if r.partial != nil {
		r.partial.hasCompleteRange = true
		r.collectBytes(result.Attempt, result.Value.part.Bytes)
	}
	result.Value.part.Release()
}

// collectRanges returns the photo if the attempts have together delivered it.
func (r *recovery) collectRanges() *Photo {
	if r.partial == nil {
		return nil
	}
	attempts := r.ListAttempts()
	for _, running := range attempts {
		r.collectBytes(running, running.Transfer.GetReceivedBody())
	}
	if rangeCount, _ := r.partial.CountMissing(); rangeCount > 0 {
		for _, running := range attempts {
			if !r.partial.limitTransfer(running) {
				r.CancelAttempt(running)
			}
		}
		return nil
	}
	photo, err := r.verifyRecord(r.partial.contents)
	if r.partial.contents = nil; err != nil {
		// Only a whole record from one server shows whose bytes are corrupt.
		r.needsWholeRecord = true
		r.discardRanges()
	}
	return photo
}

// isDividedAmongCoordinators reports whether each coordinator decodes only the range that it is asked for.
func (s *readState) isDividedAmongCoordinators() bool {
	return s.view.Placement != nil && len(s.view.Placement.Replicas) == 0
}

// getConcurrency returns the number of attempts that should be in flight. A transfer of several ranges gets no help
// until it is late, and the first range beside it has arrived.
func (r *recovery) getConcurrency(load planner.Load) int {
	if r.partial == nil || !r.state.Load().isDividedAmongCoordinators() || r.hasLongTransfer() && !r.partial.hasCompleteRange {
		return 1
	}
	rangeCount, _ := r.partial.CountMissing()
	return min(rangeCount, planner.GetConcurrency(load, int(r.dividedReadCount.Load())))
}

func (r *recovery) hasLongTransfer() bool {
	return slices.ContainsFunc(r.listClaims(), func(claim planner.Claim) bool { return claim.Requested.Size > planner.RangeSize })
}

// hasWholeAttempt reports whether an attempt in flight may deliver the record without a copy.
func (r *recovery) hasWholeAttempt() bool {
	return slices.ContainsFunc(r.ListAttempts(), func(running *readAttempt) bool { return running.Range.Size == 0 && !r.IsUnresponsive(running.Address) })
}

func (r *recovery) listClaims() (claims []planner.Claim) {
	for _, running := range r.ListAttempts() {
		if !r.IsUnresponsive(running.Address) {
			claims = append(claims, planner.Claim{Requested: r.partial.getRequested(running), StartTime: running.Transfer.StartTime})
		}
	}
	return claims
}

// assignRange chooses the bytes that started requests.
func (r *recovery) assignRange(started *readAttempt) {
	state := r.state.Load()
	if state.recordSize > planner.MaxPlannedSize {
		r.divideRecord()
	}
	for _, running := range r.ListAttempts() {
		if received := running.Transfer.GetReceivedBody(); len(received) > 0 {
			r.divideRecord()
			r.collectBytes(running, received)
		}
	}
	if r.partial != nil && started.Key.Method != planner.Local {
		if rangeCount, _ := r.partial.CountMissing(); rangeCount > 0 {
			chosen := r.partial.ChooseRange(r.listClaims(), started.Key.Method == planner.Direct || !state.isDividedAmongCoordinators())
			if chosen.Size < state.recordSize {
				started.Range = chosen
			}
			r.partial.limitTransfer(started)
		}
	}
	if started.Class == planner.LongCall && state.recordSize > planner.MaxPlannedSize {
		r.TransferTime = time.Duration(state.recordSize) * clustermap.DataShardCount * (time.Second / admission.MinTransferRate)
	}
}
