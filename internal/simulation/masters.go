package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// masterState is the result of a prefix of the replicated log.
type masterState struct {
	incarnation uint64
	record      *lifecycle.Record
	servers     []masterstate.Server
}

// masterGroup stands for Raft: only the newest leader can commit or verify its leadership.
type masterGroup struct {
	config lifecycle.Config
	// log holds the state after each commit or restore. Its first element is the empty state.
	log                   []masterState
	leader, deposedLeader *leader
	// needsRecovery is set from the restart of all masters until a leader has committed an incarnation.
	needsRecovery bool
	// requestedIntents wait for a leader to commit them.
	requestedIntents []lifecycle.Intent
	// fenceRequest, if set, is a salvage or retire operation that waits for the leader.
	fenceRequest *protocol.Operation
}

func (g *masterGroup) getState() masterState { return g.log[len(g.log)-1] }

// getPlacement returns the committed placement, which is nil after the loss of the log.
func (g *masterGroup) getPlacement() *clustermap.Placement { return g.getState().record.Placement }

// startMasters commits a volume on the first hosts. Host i holds slot i, and host 0 is the primary.
func (s *simulation) startMasters() {
	incarnation := new(lifecycle.IncarnationTracker).ChooseIncarnation(0, startWallTime, s.random)
	placement := &clustermap.Placement{Volume: volumeID, Epoch: clustermap.Epoch{Incarnation: incarnation, Counter: 1}, MarksBeforeUpload: true}
	for slot := range placement.Members {
		placement.Members[slot] = s.hosts[slot].id
	}
	placement.Replicas = placement.Members[:clustermap.ReplicaCount]
	s.masters.config = lifecycle.Config{
		LeaseDuration: readbarrier.LegacyLeaseDuration, RepairDelay: drawElement(s, 0, 2*time.Second, 10*time.Second),
		GarbageThreshold: 0.3, MaxGarbageAge: 2 * time.Minute, ScrubInterval: 30 * time.Second,
	}
	s.masters.log = []masterState{
		{record: &lifecycle.Record{Volume: volumeID}},
		{incarnation: incarnation, record: &lifecycle.Record{Volume: volumeID, Placement: placement, ScrubTime: startWallTime}},
	}
	s.electLeader(0)
}

// replaceLeader stops the leader, and elects another after downtime.
func (s *simulation) replaceLeader(downtime, wallClockError time.Duration) {
	stopped := s.masters.leader
	stopped.isStopped = true
	s.driver.schedule(downtime, func() {
		if s.masters.leader == stopped {
			s.electLeader(wallClockError)
		}
	})
}

// deposeLeader elects a leader. The old one acts for duration, on the heartbeats of keptAddresses.
func (s *simulation) deposeLeader(keptAddresses addressSet, duration, wallClockError time.Duration) {
	deposed := s.masters.leader
	s.masters.deposedLeader, deposed.lostAddresses = deposed, ^keptAddresses
	deposed.schedule(duration, func() { deposed.isStopped = true })
	s.electLeader(wallClockError)
}

// restoreMasterState stands for a restart of the masters on old disks. The caller then replaces or deposes the leader.
func (s *simulation) restoreMasterState(restored masterState) {
	s.logEvent("masters return to a state of incarnation %d", restored.incarnation)
	s.masters.log, s.masters.needsRecovery = append(s.masters.log, restored), true
}

func (s *simulation) requestOperation(intent lifecycle.Intent) {
	intent.Operation = drawID[uint64](s)
	s.masters.requestedIntents = append(s.masters.requestedIntents, intent)
	s.masters.leader.wakeup.notifyAll()
}
