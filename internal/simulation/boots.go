package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// This file stands for the boot checks of packages node, gossip and transport, and runs two processes with one ID.

// twinAddress is that of a process that continues while a copy of its disk starts on its host's address.
const twinAddress = masterAddress + 1

var (
	bootMethod      = method{deleteTraffic, 2 * time.Second}
	errNoBootQuorum = errors.New("too few members confirmed the boots")
)

func (s *server) startBoot() {
	s.addressBook = clustermap.NewMap()
	s.addressBook.MergeServers(s.disk.addresses...)
	// All boots share one location, so each missed boot counts as a rollback.
	self := clustermap.Server{ID: s.id, Address: s.host.advertisedAddress, Location: 1}
	s.boot = readbarrier.NewBoot(s.addressBook, self, s.bootID, s.readWallClock)
	s.disk.addresses = s.addressBook.ListServers()
}

// exchangeAddresses stands for gossip, by which a server that polls nobody learns of a boot that the leader has missed.
// No guarantee may depend on gossip, so it runs only for the recovery.
func (s *server) exchangeAddresses() {
	if !s.areFaultsStopped {
		return
	}
	for _, h := range s.hosts {
		if h.server != nil && !h.server.isPaused() {
			if entry, found := h.server.addressBook.GetServer(s.id); found {
				s.addressBook.MergeServers(entry)
			}
		}
	}
}

// resolveMissedBoot stands for a check of the missed boot's address that gets no answer.
func (s *server) resolveMissedBoot() {
	if missed, found := s.boot.FindMissedBoot(); found {
		if s.boot.MayLackUploadsOf(missed) {
			s.boot.MarkRolledBack()
		}
		s.boot.ResolveMissedBoot(missed, false)
	}
}

func (s *server) getVersion() uint64 {
	version, _ := s.boot.GetVersion()
	return version
}

func (s *server) answerBootQuery(request *protocol.BootRequest) *protocol.BootResponse {
	if request.Claim != nil {
		s.storeBoot(*request.Claim)
		s.syncDisk()
	}
	return s.boot.AnswerQuery(request)
}

// storeBoot takes no snapshot, because those of the many claims would make the random rollbacks shorter.
func (s *server) storeBoot(claim clustermap.Server) {
	if !slices.Contains(s.disk.addresses, claim) {
		s.addressBook.MergeServers(claim)
		s.disk.addresses = s.addressBook.ListServers()
	}
}

func (s *server) confirmBoots(placement *clustermap.Placement) error {
	query, isComplete, pendingCount := s.boot.StartQuery(placement), false, 0
	var wakeup signal
	handle := func(target *server, reply replyFunc[*protocol.BootResponse]) {
		reply(target.answerBootQuery(query.Request), nil)
	}
	for _, holder := range placement.Holders() {
		if holder == s.id {
			continue
		}
		pendingCount++
		startCall(s.process, holder, bootMethod, handle, func(response *protocol.BootResponse, err error) {
			isComplete = isComplete || err == nil && query.HandleReply(holder, response)
			if pendingCount--; isComplete || pendingCount == 0 {
				wakeup.notifyAll()
			}
		})
	}
	if s.waitForSignal(&wakeup, 2*bootMethod.timeout); !isComplete {
		return errNoBootQuorum
	}
	return s.boot.CheckCurrent()
}

// checkReplier is the transport's check of the version in a reply. The leader does without it.
func (p *process) checkReplier(id clustermap.ServerID, version uint64) error {
	if p.addressBook == nil {
		return nil
	}
	return p.addressBook.CheckBoot(id, version)
}

// selectHost returns the host that p calls for server id. That is the twin until p has learned of a later boot.
func (p *process) selectHost(id clustermap.ServerID) *host {
	h, twin := p.hosts[getAddress(id)], p.twin
	switch {
	case twin == nil || twin.id != id || p.machine == h.machine:
		return h
	case p.machine == twin.machine:
		return twin
	case p.addressBook == nil || p.twinSharesAddress:
		return drawElement(p.simulation, h, twin)
	case p.checkReplier(id, twin.server.getVersion()) == nil:
		return twin
	}
	return h
}

// cloneHost starts a second process of h on contents. The first one continues as the twin, and counts as a loss.
func (s *simulation) cloneHost(h *host, contents disk, downtime time.Duration) {
	twin, running := new(*h), h.server
	twin.machine, twin.snapshots = new(*h.machine), slices.Clone(h.snapshots)
	twin.address, twin.wallClockError = twinAddress, 0
	running.host, running.disk, running.machine = twin, &twin.disk, twin.machine
	s.twin, h.server, h.twins = twin, nil, append(h.twins, running)
	s.replaceDisk(h, contents, downtime)
	s.markBranch("server cloned", h)
}

func (s *simulation) stopTwin() {
	if twin := s.twin; twin != nil {
		s.logEvent("%s: the twin stops", twin)
		s.twin, twin.server.isStopped = nil, true
		s.recordLoss(s.hosts[getAddress(twin.id)])
	}
}

// listRunningHosts adds the twin to the hosts.
func (s *simulation) listRunningHosts() []*host {
	if s.twin == nil {
		return s.hosts[:]
	}
	return append(s.hosts[:], s.twin)
}

// hasLaterTwin reports whether another process may have taken uploads in the place of s.
func (s *server) hasLaterTwin() bool {
	return slices.ContainsFunc(s.host.twins, func(twin *server) bool { return twin.id == s.id && twin.getVersion() > s.getVersion() })
}

// restartWhenAlone stands for the operator, who restarts a superseded server after stopping its twin.
func (s *server) restartWhenAlone() {
	s.markBranch("boot superseded", s.host)
	for s.twin != nil && s.twin.id == s.id {
		s.sleep(conditionPollInterval)
	}
	if len(s.host.twins) == 0 {
		s.markBranch("boot superseded by a stopped one", s.host)
	}
	s.restartServer(s.host, 0)
}

// checkAbsence fails if s would answer "not found" for a live photo. That answer follows a sync.
func (s *server) checkAbsence() {
	if missing := s.history.listLivePhotos() &^ s.disk.logPhotos; missing != 0 && s.isLogCaughtUp {
		s.markBranch("stale log checked absence", s.host)
		s.startTask(func() {
			if s.waitForFullSync() == nil && missing&s.history.listLivePhotos() != 0 {
				s.reportViolation(FalseNotFound, "the log on %s proves the absence of photos %s", s.host, missing)
			}
		})
	}
}

// cloneServer runs h beside a copy of one of its disks, with each of the two cut off from some of the others.
func (w *swarm) cloneServer(h *host) {
	if w.twin != nil || h.server == nil || !w.mayLoseData(h) {
		return
	}
	w.cloneHost(h, h.snapshots[w.drawEarlierIndex(len(h.snapshots))], w.drawDuration(time.Millisecond, time.Second))
	w.twinSharesAddress = w.drawBool(0.3)
	for _, process := range []addressSet{1 << h.address, 1 << twinAddress} {
		group := w.drawGroup(w.drawHost(), drawElement(w.simulation, 1, 4, 5, 9, clustermap.ShardCount)) | drawElement(w.simulation, 0, masterAddresses)
		duration := w.drawFaultDuration()
		w.endAfter(duration, w.dropMessages(process, group, allTraffic))
		w.endAfter(duration, w.dropMessages(group, process, allTraffic))
	}
	twin := w.twin
	w.driver.schedule(w.drawDuration(time.Second, maxFaultDuration), func() {
		if w.twin == twin {
			w.stopTwin()
		}
	})
}
