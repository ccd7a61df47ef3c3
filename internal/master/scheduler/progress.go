package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// failureDisplayDuration is the time for which the status lists a failed operation.
const failureDisplayDuration = time.Hour

// waitReasonDelay is the time without progress after which the status explains an operation that still has an estimate.
const waitReasonDelay = 10 * time.Second

// operationBaseline is the progress of an operation at this leader's first commit of it, and at its latest progress.
type operationBaseline struct {
	firstTime, latestTime           time.Time
	firstDoneCount, latestDoneCount int
}

func (s *Scheduler) updateOperationBaselines(committed []masterstate.Operation, now time.Time) {
	for _, operation := range committed {
		switch baseline, found := s.operationBaselines[operation.ID]; {
		case !operation.EndTime.IsZero():
			delete(s.operationBaselines, operation.ID)
		case !found:
			s.operationBaselines[operation.ID] = operationBaseline{now, now, operation.DoneCount, operation.DoneCount}
		case operation.DoneCount > baseline.latestDoneCount:
			s.operationBaselines[operation.ID] = operationBaseline{baseline.firstTime, now, baseline.firstDoneCount, operation.DoneCount}
		}
	}
}

// estimateRemainingSeconds returns 0 without a rate, and once the estimated time has passed without any progress.
func (b operationBaseline) estimateRemainingSeconds(remainingCount int, now time.Time) int64 {
	if b.latestDoneCount == b.firstDoneCount {
		return 0
	}
	seconds := math.Ceil(now.Sub(b.firstTime).Seconds() / float64(b.latestDoneCount-b.firstDoneCount) * float64(remainingCount))
	expectedSeconds := b.latestTime.Sub(b.firstTime).Seconds() / float64(b.latestDoneCount-b.firstDoneCount) * float64(remainingCount)
	if now.Sub(b.latestTime).Seconds() > math.Ceil(expectedSeconds) {
		return 0
	}
	return int64(seconds)
}

func describeOperation(operation *masterstate.Operation) protocol.OperationProgress {
	return protocol.OperationProgress{
		Kind: operation.Kind, Server: operation.Server, IsAutomatic: operation.IsAutomatic,
		DoneCount: operation.DoneCount, TotalCount: operation.GetStatus().TotalCount,
	}
}

func (s *Scheduler) listOperationProgress(now time.Time) []protocol.OperationProgress {
	operations, list := s.listRunningOperations(), []protocol.OperationProgress{}
	if len(operations) == 0 {
		return list
	}
	slices.SortFunc(operations, func(a, b masterstate.Operation) int { return cmp.Compare(a.ID, b.ID) })
	waitReasons := s.findWaitReasons()
	for _, operation := range operations {
		progress := describeOperation(&operation)
		if progress.IsTotalEstimated = operation.Kind == protocol.OperationRebalance && operation.MoveCount == 0; progress.IsTotalEstimated {
			progress.TotalCount = max(progress.TotalCount, progress.DoneCount+s.getPolicy(now).EstimateMoveCount())
		}
		baseline := s.operationBaselines[operation.ID]
		progress.RemainingSeconds = baseline.estimateRemainingSeconds(progress.TotalCount-progress.DoneCount, now)
		if progress.RemainingSeconds == 0 || now.Sub(baseline.latestTime) >= waitReasonDelay {
			progress.WaitReason = waitReasons[operation.ID]
		}
		list = append(list, progress)
	}
	return list
}

// findWaitReasons returns the wait reason of one volume for each operation that has a waiting volume.
func (s *Scheduler) findWaitReasons() map[uint64]string {
	reasons := map[uint64]string{}
	for _, entry := range s.volumes {
		if entry.placement == nil || entry.status.WaitReason == "" {
			continue
		}
		for _, intent := range s.state.GetRecord(entry.id).Intents {
			// The highest one does not depend on the order of the map.
			reasons[intent.Operation] = max(reasons[intent.Operation], entry.status.WaitReason)
		}
	}
	return reasons
}

// listFailedOperations returns protocol.ClusterStatus.FailedOperations, newest first.
func (s *Scheduler) listFailedOperations(now time.Time) (failed []protocol.OperationProgress) {
	getEndTime := func(operation masterstate.Operation) time.Time { return cmp.Or(operation.EndTime, now) }
	operations := s.state.ListOperations(func(operation *masterstate.Operation) bool {
		return now.Sub(getEndTime(*operation)).Abs() < failureDisplayDuration
	})
	slices.SortFunc(operations, func(a, b masterstate.Operation) int { return getEndTime(b).Compare(getEndTime(a)) })
	isListed := map[protocol.OperationProgress]bool{}
	for _, operation := range operations {
		key := protocol.OperationProgress{Kind: operation.Kind, Server: operation.Server}
		if !isListed[key] && !operation.EndTime.IsZero() && operation.Failure != "" {
			progress := describeOperation(&operation)
			progress.Failure = operation.Failure
			failed = append(failed, progress)
		}
		isListed[key] = true
	}
	return failed
}

// nameOperation returns the words by which an event refers to operation.
func nameOperation(operation *masterstate.Operation) string {
	if operation.Server != 0 {
		return fmt.Sprintf("%s operation of server %s", operation.Kind, operation.Server)
	}
	return fmt.Sprintf("%s operation", operation.Kind)
}
