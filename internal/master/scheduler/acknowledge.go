package scheduler

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// acknowledgeVolumes makes incomplete volumes count as healthy. A forced request adds intents instead, which
// first drop the files that are kept for their omitted photos.
func (s *Scheduler) acknowledgeVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	isForcedIntent := func(intent lifecycle.Intent) bool { return intent.Kind == protocol.OperationAcknowledge }
	for _, record := range records {
		// The intent drops the files of every loss that AcknowledgedGeneration covers, so only a forced request may raise it.
		if !request.IsForced && slices.ContainsFunc(record.Intents, isForcedIntent) {
			return errcode.InvalidArgument.Errorf("acknowledge --drop-files is running on volume %s: repeat the command after it has ended", record.Volume)
		}
		// Such a volume is then sealed with an empty index. Its servers may only be restarting, so it must be named,
		// unless it has never had any, and an operator has declared its source stopped.
		isDetachedMirror := record.Placement.Origin != 0 && record.Placement.Attachment != 0 && !s.state.GetAttachment().IsAttached()
		isSourceGone := isDetachedMirror && record.Placement.IsAwaitingImport() && len(record.Intents) == 0
		hasNoReplica := (!request.All || isSourceGone) && lifecycle.HasLostAllReplicas(record.Placement, s.registry.GetReports(record.Volume), s.registry.GetServerState)
		if s.getVolume(record.Volume).status.IsIncomplete || hasNoReplica {
			generation := max(record.Placement.Generation, 1)
			if request.IsForced {
				current.addIntent(operation, record.Volume, lifecycle.Intent{Generation: generation})
				continue
			}
			next := *record
			next.AcknowledgedGeneration, current.records[record.Volume] = generation, &next
			operation.DoneCount++
			current.addEvent(string(request.Kind), record.Volume, lifecycle.AcknowledgementMessage, "operator request")
		} else if !request.All {
			return errcode.InvalidArgument.Errorf("volume %s is not incomplete", record.Volume)
		} else if isDetachedMirror && record.Placement.State != clustermap.Sealed && record.AcknowledgedGeneration == 0 {
			recordFailure(operation, fmt.Sprintf("volume %s is a mirror that is not sealed yet: repeat the command once it is", record.Volume))
		}
	}
	return nil
}
