package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// operationBaseline is the progress of an operation at this leader's first commit of it.
type operationBaseline struct {
	time      time.Time
	doneCount int
}

func (s *Scheduler) updateOperationBaselines(committed []masterstate.Operation, now time.Time) {
	for _, operation := range committed {
		if !operation.EndTime.IsZero() {
			delete(s.operationBaselines, operation.ID)
		} else if _, found := s.operationBaselines[operation.ID]; !found {
			s.operationBaselines[operation.ID] = operationBaseline{now, operation.DoneCount}
		}
	}
}

func (s *Scheduler) listOperationProgress(now time.Time) []protocol.OperationProgress {
	operations, list := s.listRunningOperations(), []protocol.OperationProgress{}
	slices.SortFunc(operations, func(a, b masterstate.Operation) int { return cmp.Compare(a.ID, b.ID) })
	for _, operation := range operations {
		progress := protocol.OperationProgress{
			Kind: operation.Kind, Server: operation.Server, IsAutomatic: operation.IsAutomatic,
			DoneCount: operation.DoneCount, TotalCount: operation.GetStatus().TotalCount,
			IsTotalEstimated: operation.Kind == protocol.OperationRebalance && operation.MoveCount == 0,
		}
		if progress.IsTotalEstimated {
			progress.TotalCount = max(progress.TotalCount, progress.DoneCount+s.getPolicy(now).EstimateMoveCount())
		}
		if baseline, found := s.operationBaselines[operation.ID]; found && operation.DoneCount > baseline.doneCount {
			secondsPerItem := now.Sub(baseline.time).Seconds() / float64(operation.DoneCount-baseline.doneCount)
			progress.RemainingSeconds = int64(math.Ceil(secondsPerItem * float64(progress.TotalCount-progress.DoneCount)))
		}
		list = append(list, progress)
	}
	return list
}
