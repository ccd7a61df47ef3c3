package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	tickInterval = 100 * time.Millisecond
	raftLatency  = time.Millisecond
)

var errNoTarget = errors.New("no live server is free")

// leader stands for package scheduler, for one term.
type leader struct {
	*process
	startWallTime time.Time
	// lostAddresses are the servers that know that this leader is deposed.
	lostAddresses addressSet
	// hasSeparateLog lets a deposed leader commit, because it leads another group of masters.
	hasSeparateLog bool

	state        masterState
	registry     *registry.Registry
	incarnations lifecycle.IncarnationTracker
	planner      lifecycle.Planner
	runningJob   *protocol.Job

	wakeup         signal
	hasInventories bool
	// The planner runs only if isDirty is set or wakeTime has passed, so a missed wake-up stalls it.
	isDirty  bool
	wakeTime time.Time
}

func (s *simulation) electLeader(wallClockError time.Duration) {
	l := &leader{process: s.newProcess(s.newMachine(masterAddress)), state: s.masters.getState(), isDirty: true}
	l.startWallTime = time.Unix(0, l.readWallClock()).Add(wallClockError)
	l.incarnations.NeedsIncarnation = s.masters.needsRecovery
	l.registry = registry.New(l.state.servers, l.readTime(), func(clustermap.VolumeID) { l.markDirty() })
	s.masters.leader = l
	l.startTask(func() {
		for l.runCycle() {
			if !l.isDirty || !l.hasInventories {
				l.waitForSignal(&l.wakeup, tickInterval)
			}
		}
		l.isStopped = true
		s.markBranch("deposed leader stopped by the log", nil)
	})
	s.markBranch("leader elected", nil)
}

func (l *leader) readTime() time.Time { return l.startWallTime.Add(l.readClock()) }

func (l *leader) markDirty() {
	l.isDirty = true
	l.wakeup.notifyAll()
}

func (l *leader) handleHeartbeat(request *protocol.HeartbeatRequest) (needsInventory bool) {
	l.incarnations.ObserveIncarnation(request.Incarnation)
	return l.registry.ApplyHeartbeat(request, l.readTime())
}

// runConsensus reports whether l was the leader at one instant during the call, and calls apply then.
func (l *leader) runConsensus(apply func()) bool {
	if l.sleep(raftLatency); l.masters.leader != l && !l.hasSeparateLog {
		return false
	}
	apply()
	l.sleep(raftLatency)
	return true
}

func (l *leader) commitState(next masterState) bool {
	return l.runConsensus(func() {
		if l.masters.leader == l {
			l.masters.log, l.masters.needsRecovery = append(l.masters.log, next), false
		} else {
			l.markBranch("second master group committed", nil)
		}
		if p := next.record.Placement; p != l.state.record.Placement {
			l.checkCommit(l.state.record.Placement, p)
			l.history.generations, l.history.needsUploadCheck = append(l.history.generations, p.Generation), true
			l.logEvent("epoch %s: %s, generation %s, members %d, target %d for slot %d, replicas %d",
				p.Epoch, p.State, p.Generation, p.Members, p.MoveTarget, p.MoveSlot, p.Replicas)
			l.markBranch("epoch committed", nil)
		}
		l.state, l.isDirty = next, true
	})
}

// runCycle returns false once the log shows that l is deposed.
func (l *leader) runCycle() bool {
	next, now := l.state, l.readTime()
	if incarnation := l.incarnations.ChooseIncarnation(next.incarnation, now, l.random); incarnation != 0 {
		l.logEvent("leader starts incarnation %d", incarnation)
		next.incarnation = incarnation
		return l.commitState(next)
	}
	if l.registry.ExpireServers(now); len(l.registry.TakeChanges().Servers) > 0 {
		next.servers = nil
		for _, server := range l.registry.ListServers() {
			next.servers = append(next.servers, server.Server)
		}
		return l.commitState(next)
	}
	if !l.hasInventories {
		_, awaitedCount := l.registry.CountServers()
		l.hasInventories = awaitedCount == 0
		return true
	}
	if len(l.masters.requestedIntents) > 0 && next.record.Placement != nil && l.masters.leader == l {
		next.record = new(*next.record)
		for index, intent := range l.masters.requestedIntents {
			if intent.Kind == protocol.OperationAcknowledge {
				l.masters.requestedIntents[index].Generation = next.record.Placement.Generation
			}
		}
		next.record.Intents, l.masters.requestedIntents = slices.Concat(next.record.Intents, l.masters.requestedIntents), nil
		return l.commitState(next)
	}
	if l.masters.fenceRequest != nil && l.masters.leader == l {
		return l.commitFence()
	}
	if l.isDirty || !l.wakeTime.IsZero() && !now.Before(l.wakeTime) {
		return l.planVolume(now)
	}
	return true
}

func (l *leader) planVolume(now time.Time) bool {
	decision := l.planner.Plan(&lifecycle.Environment{
		Config: l.masters.config, Now: now, Incarnation: l.state.incarnation, RepairHoldTime: l.registry.RepairHoldTime,
		Random: l.random, GetServer: l.registry.GetServerState, ChooseTarget: l.chooseTarget, IsBusyTarget: l.isBusyTarget,
	}, l.state.record, l.registry.GetReports(volumeID))
	l.isDirty, l.wakeTime, l.history.waitReason = false, decision.WakeTime, decision.WaitReason
	if decision.NeedsIncarnation {
		l.incarnations.NeedsIncarnation = true
	}
	if decision.CancelsJob {
		l.markBranch("job canceled", nil)
		l.finishJob(nil, errUnreachable)
	}
	if decision.Change != nil && !l.commitChange(decision.Change) {
		return false
	}
	hasDropOrder := slices.ContainsFunc(decision.Orders, func(order lifecycle.Order) bool { return order.Kind == lifecycle.OrderDrop })
	if hasDropOrder && !l.runConsensus(func() { l.markBranch("drop planned", nil) }) {
		return false
	}
	for index := range decision.Orders {
		l.sendOrder(&decision.Orders[index])
	}
	if decision.Job != nil && !l.isDirty {
		l.startJob(decision.Job)
	}
	return true
}

func (l *leader) commitChange(change *lifecycle.Change) bool {
	if change.Event != nil {
		l.logEvent("leader: %s, because %s", change.Event.Message, change.Event.Reason)
		l.markBranch(change.Event.Kind+" event", nil)
	}
	next := l.state
	next.record = change.Record
	return l.commitState(next)
}

// isBusyTarget stands for the rebuilds of other volumes, which occupy every second server.
func (l *leader) isBusyTarget(server clustermap.ServerID) bool {
	isBusy := (uint64(server)+l.state.record.Placement.Epoch.Counter)%2 == 0
	if isBusy && l.state.record.Placement.HasMember(server) {
		l.markBranch("shard of a live member rebuilt elsewhere", nil)
	}
	return isBusy
}

func (l *leader) chooseTarget(placement *clustermap.Placement, _ int, excluded ...clustermap.ServerID) (clustermap.ServerID, error) {
	candidates := slices.DeleteFunc(l.registry.ListServers(), func(server *registry.Server) bool {
		return !server.IsLive || placement.HasMember(server.Entry.ID) || slices.Contains(excluded, server.Entry.ID)
	})
	if len(candidates) == 0 {
		return 0, errNoTarget
	}
	return drawElement(l.simulation, candidates...).Entry.ID, nil
}
