package simulation

import (
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// This file stands for the forced epoch of a salvage or a restore. A restore only adds the tombstones and needles of its source.

var errJournalsNotMerged = errors.New("a witness or a quorum has not confirmed the forced epoch")

// requestSalvage reports whether the leader has committed a forced epoch.
func (s *simulation) requestSalvage(request protocol.Operation) bool {
	previousCount := s.result.Branches["epoch forced"]
	request.Kind = protocol.OperationSalvage
	s.submitRequest(request)
	return s.result.Branches["epoch forced"] > previousCount
}

func (l *leader) commitSalvage(request *protocol.Operation) bool {
	next := l.state
	environment := &lifecycle.Environment{Incarnation: next.incarnation, GetServer: l.registry.GetServerState, ChooseTarget: l.chooseTarget}
	forced, err := lifecycle.ForcePlacement(environment, next.record, request, l.registry.GetReports(volumeID))
	if err != nil {
		l.logEvent("leader refuses the salvage: %v", err)
		return true
	}
	next.record = new(*next.record)
	if forced != next.record.Placement {
		next.record.Placement, next.record.KeepsHolders = forced, false
		l.markBranch("epoch forced", nil)
	}
	next.record.Intents = append(slices.Clip(next.record.Intents), lifecycle.Intent{Operation: drawID[uint64](l.simulation), Kind: request.Kind})
	return l.commitState(next)
}

func (e *execution) mergeJournals() error {
	journals, err := callServers(e.process, listServerIDs(e.job.Sources), listingMethod, func(witness *server) ([]tombstone.Tombstone, error) {
		witness.persistReceived(e.job.Route, nil)
		if witness.journal.Condition != tombstone.Intact {
			return nil, errJournalsNotMerged
		}
		return witness.journal.Log.Entries, nil
	})
	if err != nil {
		return err
	}
	merged, request := slices.Concat(journals...), &protocol.TombstoneRequest{Route: e.job.Route}
	// Some members may fail.
	confirmations, _ := callServers(e.process, e.placement.Members[:], tombstoneMethod, func(member *server) (bool, error) {
		return member.storeTombstones(request, merged).Route == nil, nil
	})
	if len(slices.DeleteFunc(confirmations, func(isConfirmed bool) bool { return !isConfirmed })) < clustermap.QuorumSize {
		return errJournalsNotMerged
	}
	return nil
}
