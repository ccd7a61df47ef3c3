package simulation

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// coordinateDelete advances the server's queue until the batch of key has ended.
func (s *server) coordinateDelete(placement *clustermap.Placement, key photoid.Key, deletedBytes uint32) *readbarrier.Batch {
	batch := s.deleteQueue.AddDelete(placement, readbarrier.DeleteTarget{ID: getPhotoID(key), RecordSize: deletedBytes})
	if len(batch.Tombstones) > 1 {
		s.markBranch("deletes shared a batch", s.host)
	}
	for batch.Outcome == readbarrier.InProgress {
		step := s.deleteQueue.TakeNextStep(s.readClock())
		for _, round := range step.Rounds {
			s.sendRound(round)
		}
		if len(step.Finished) > 0 {
			s.deleteWakeup.notifyAll()
		}
		if batch.Outcome == readbarrier.InProgress {
			s.waitForSignal(&s.deleteWakeup, step.WakeTime-s.readClock())
		}
	}
	return batch
}

func (s *server) sendRound(round readbarrier.BatchRound) {
	tombstones := round.Batch.Tombstones
	request := &protocol.TombstoneRequest{Route: buildRoute(round.Placement)}
	handle := func(target *server, reply replyFunc[*protocol.TombstoneResponse]) {
		reply(target.storeTombstones(request, tombstones), nil)
	}
	for _, holder := range round.Placement.Holders() {
		startCall(s.process, holder, tombstoneMethod, handle, func(response *protocol.TombstoneResponse, err error) {
			if err == nil {
				s.persistReceived(response.Route, nil)
				round.HandleReply(holder, response)
				s.deleteWakeup.notifyAll()
			}
		})
	}
}

func (s *server) storeTombstones(request *protocol.TombstoneRequest, tombstones []tombstone.Tombstone) *protocol.TombstoneResponse {
	s.persistReceived(request.Route, tombstones)
	response := s.member.ConfirmTombstone(request)
	if response.Route != nil {
		s.markBranch("delete met a newer epoch", s.host)
	}
	s.markBranch("tombstone stored", s.host)
	return response
}
