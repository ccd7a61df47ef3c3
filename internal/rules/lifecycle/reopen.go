package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// reopenFencedVolume returns a forced epoch for a fenced volume with files that no operator has given up, or with a copy at the
// peer site. Its witnesses are the last members that still have their journal.
// The fence has cleared the replicas and the move target, and no member has synced under it.
func reopenFencedVolume(environment *Environment, record *Record, request *protocol.Operation, reports []Report) (*clustermap.Placement, error) {
	last := *record.Placement
	switch {
	case last.State == clustermap.Retired && !request.IsFromPeer && !HasUndiscardedPhotos(&last, reports, environment.GetServer):
		return nil, errcode.InvalidArgument.Errorf("volume %s is retired, and no live server has photos of it that were not given up", last.Volume)
	case slices.ContainsFunc(record.Intents, func(intent Intent) bool { return intent.Kind == protocol.OperationRetire }):
		return nil, errcode.Conflict.Errorf("the retirement of volume %s is in progress: repeat the command once that has failed", last.Volume)
	case last.MayBeExported() && !request.AreReplacedIDsDeleted:
		return nil, errcode.InvalidArgument.Errorf("an earlier release may have exported the photos of volume %s, which may have been deleted under new IDs since: "+
			"run bellstore salvage with --replaced-ids, which names the old IDs of those that you have uploaded again", last.Volume)
	}
	last.State, last.FenceEpoch = clustermap.Sealed, clustermap.Epoch{}
	if last.Generation == 0 {
		last.State = clustermap.Sealing
		// Only the replicas have logs. A shorter list would let one of them catch up without the others.
		if logs := new(newInventory(&last, reports, environment.GetServer)).listLogs(); len(logs) == clustermap.ReplicaCount {
			for _, log := range logs {
				last.Replicas = append(last.Replicas, log.Server)
			}
		}
	}
	return new(newInventory(&last, reports, environment.GetServer)).forceEpoch(environment, false, request)
}

// AwaitsSalvage reports whether an earlier release has fenced the volume, and may not have exported every photo.
func AwaitsSalvage(placement *clustermap.Placement, reports []Report) bool {
	return placement.IsFenced() && placement.State != clustermap.Retired &&
		!slices.ContainsFunc(reports, func(report Report) bool { return report.Discard.BelongsTo(placement) && report.Discard.CoversAll })
}
