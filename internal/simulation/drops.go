package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/dropcheck"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// This file stands for package filedrop.

var evidenceMethod = method{dropTraffic, 3 * time.Second}

// startDrop verifies order in the background, and then erases the files that may go.
func (s *server) startDrop(order *protocol.DropOrder) {
	if s.applyOrder(&order.Order) != nil {
		return
	}
	report := s.buildReport()
	if lifecycle.CheckDropOrder(s.id, order, report) != nil {
		s.markBranch("drop order refused", s.host)
		return
	}
	s.startTask(func() {
		verification := dropcheck.NewVerification(s.id, order, report)
		s.collectEvidence(verification)
		verdict := verification.SelectFiles(context.Background(), s)
		for _, shard := range verdict.Irreplaceable {
			s.isShardIrreplaceable[shard.InstallID] = true
			s.markReportChanged()
		}
		if verdict.Refusal != nil {
			s.logEvent("%s: %v", s.host, verdict.Refusal)
			s.markBranch("drop not confirmed", s.host)
		}
		if !verdict.Approved.IsEmpty() && s.applyOrder(&order.Order) == nil &&
			verdict.CheckCurrent(s.id, s.getPlacement(), s.buildReport(), len(s.ListLogNeedles())) == nil {
			s.eraseFiles(&verdict.Approved)
		}
	})
}

func (s *server) collectEvidence(verification *dropcheck.Verification) {
	var arrival signal
	servers := verification.ListServers()
	pendingCount := len(servers)
	for _, id := range servers {
		startCall(s.process, id, evidenceMethod, func(member *server, reply replyFunc[*protocol.DropEvidence]) {
			reply(&protocol.DropEvidence{Placement: member.getPlacement(), Report: member.buildReport(), TombstoneDigest: member.journal.Log.Digest}, nil)
		}, func(evidence *protocol.DropEvidence, err error) {
			if pendingCount--; err == nil {
				verification.AddEvidence(id, evidence)
			}
			arrival.notifyAll()
		})
	}
	for pendingCount > 0 && !verification.HasEnoughEvidence() {
		s.waitForSignal(&arrival, evidenceMethod.timeout)
	}
}

func (s *server) eraseFiles(order *protocol.DropOrder) {
	defer s.checkOrderEffect(order.Incarnation, len(s.host.snapshots))
	s.logEvent("%s: drops shards %v, log %t, journal %t", s.host, order.Shards, order.Replica, order.Journal)
	s.disk.shards = slices.DeleteFunc(slices.Clone(s.disk.shards), func(file shardFile) bool { return slices.Contains(order.Shards, file.getName()) })
	if order.Replica && s.GetListedPlacement() == nil {
		s.disk.hasLog, s.disk.logPhotos, s.logBootID, s.isLogCaughtUp = false, 0, 0, false
	}
	defer s.syncDisk()
	s.markReportChanged()
	if !order.Journal || s.journal.Placement == nil {
		return
	}
	if dropped, err := s.journal.PlanDrop(s.id); err == nil {
		s.journal, s.droppedTombstones = tombstone.Contents{State: dropped}, s.history.deleted
		s.observeJournal()
		s.markBranch("journal dropped", s.host)
	}
}

func (p photoSet) listIDs() (ids []photoid.ID) {
	for key := range p.listKeys() {
		ids = append(ids, getPhotoID(key))
	}
	return ids
}

func (s *server) listIndex(matches func(shardFile) bool) ([]photoid.ID, error) {
	index := slices.IndexFunc(s.disk.shards, matches)
	if index < 0 {
		return nil, errcode.Moved
	}
	return s.disk.shards[index].photos.listIDs(), nil
}

func (s *server) ListShardNeedles(shard protocol.ShardCopy) ([]photoid.ID, error) {
	return s.listIndex(func(file shardFile) bool { return file.getName() == shard })
}

func (s *server) ListLogNeedles() []photoid.ID { return s.disk.logPhotos.listIDs() }

func (s *server) VerifyLogNeedle(photoid.ID) error { return nil }

func (s *server) LoadTombstones() (tombstone.Log, error) { return s.journal.Log, nil }

func (s *server) FindMissingNeedles(_ context.Context, id clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	return callServer(s.process, id, evidenceMethod, func(member *server) (_ *protocol.FindMissingNeedlesResponse, err error) {
		stored := member.ListLogNeedles()
		if request.Generation != 0 {
			stored, err = member.listIndex(func(file shardFile) bool { return file.generation == request.Generation })
		}
		return dropcheck.ClassifyNeedles(request.Needles, stored, func(id photoid.ID) bool { return member.tombstones&newPhotoSet(id.Key) != 0 }), err
	})
}

func (s *server) MergeTombstones(_ context.Context, ids []clustermap.ServerID, tombstones []tombstone.Tombstone) []clustermap.ServerID {
	merged, _ := callServers(s.process, ids, evidenceMethod, func(member *server) (clustermap.ServerID, error) {
		if placement := member.getPlacement(); placement == nil || !placement.HasMember(member.id) {
			return 0, errcode.Conflict
		}
		member.persistReceived(nil, tombstones)
		return member.id, nil
	})
	return merged
}
