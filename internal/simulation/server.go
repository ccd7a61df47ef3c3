package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// server stands for package server. It holds the state that a restart loses.
type server struct {
	*process
	host   *host
	disk   *disk
	id     clustermap.ServerID
	bootID clustermap.BootID
	boot   *readbarrier.Boot

	journal    tombstone.Contents
	tombstones photoSet
	// droppedTombstones holds the deletes that were acknowledged when this process last dropped its journal.
	droppedTombstones   photoSet
	member              *readbarrier.Member
	pollers             map[clustermap.ServerID]*poller
	readWakeup          signal
	syncWakeTime        readbarrier.Instant
	isSyncTimerCanceled *bool
	// refusesDigestPolls is set in a process of release f728bdf, or behind a firewall.
	refusesDigestPolls bool
	deleteQueue        readbarrier.DeleteQueue
	deleteWakeup       signal

	logBootID          clustermap.BootID
	isLogCaughtUp      bool
	isUploadMarkStored bool

	// isShardIntact holds the result of the last read or write of each shard file by this process.
	isShardIntact map[clustermap.InstallID]bool
	// isShardIrreplaceable marks the shard files whose drop this process has refused for their photos.
	isShardIrreplaceable map[clustermap.InstallID]bool
	// transfers lists the manifests of the shards that this process has started to receive.
	transfers []manifest
	jobs      map[uint64]*execution

	isReportChanged bool
	reportWakeup    signal
}

// idlePlacement is a second volume, on the last hosts, that never changes. Its members share polls and
// grants before and after they share the simulated volume.
var idlePlacement = func() *clustermap.Placement {
	placement := &clustermap.Placement{Volume: volumeID + 1, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(hostCount - slot)
	}
	return placement
}()

func buildRoute(placement *clustermap.Placement) *clustermap.Route {
	if placement == nil {
		return nil
	}
	return &clustermap.Route{Placement: placement}
}

func (s *simulation) startServer(h *host) {
	if h.server != nil || h.isDestroyed {
		return
	}
	started := s.newServer(h)
	started.startBoot()
	started.startTasks()
	s.markBranch("server started", h)
}

func (s *simulation) newServer(h *host) *server {
	journal := h.disk.loadJournal()
	started := &server{
		process: s.newProcess(h.machine), host: h, disk: &h.disk, id: h.id,
		bootID: drawID[clustermap.BootID](s), logBootID: drawID[clustermap.BootID](s),
		journal: journal, tombstones: h.disk.listTombstones(),
		pollers: map[clustermap.ServerID]*poller{}, isShardIntact: map[clustermap.InstallID]bool{}, jobs: map[uint64]*execution{},
		syncWakeTime: readbarrier.Never, isSyncTimerCanceled: new(bool), refusesDigestPolls: s.drawBool(0.1),
		isShardIrreplaceable: map[clustermap.InstallID]bool{},
	}
	h.server, started.checkState = started, started.checkDeletes
	return started
}

func (s *server) startTasks() {
	s.member = readbarrier.NewMember(s.boot, buildRoute)
	s.member.LoadJournal(s.journal.State)
	s.member.LoadJournal(tombstone.State{Placement: idlePlacement})
	s.performActions()
	if s.disk.hasLog {
		s.startTask(s.recoverLog)
	}
	s.createLogIfListed()
	s.startTask(s.sendHeartbeats)
}

// restartServer stops the server of h at once, and starts another after downtime.
func (s *simulation) restartServer(h *host, downtime time.Duration) {
	if h.server != nil {
		h.server.isStopped, h.server = true, nil
	}
	s.logEvent("%s: stopped for %s", h, downtime)
	s.driver.schedule(downtime, func() { s.startServer(h) })
}

// syncDisk follows each change of s.disk.
func (s *server) syncDisk() {
	s.host.snapshots = append(s.host.snapshots, *s.disk)
	s.writes.recordDisk(s.host)
	s.history.needsUploadCheck = true
}

func (s *server) getPlacement() *clustermap.Placement { return s.member.GetStatus(volumeID).Placement }

func (s *server) getHighestIncarnation() uint64 {
	if placement := s.journal.Placement; placement != nil {
		return max(s.disk.fence, placement.Epoch.Incarnation)
	}
	return s.disk.fence
}

func (s *server) handleFence(incarnation uint64) *protocol.FenceResponse {
	if incarnation > s.disk.fence {
		s.disk.fence = incarnation
		s.syncDisk()
		s.markBranch("fence raised", s.host)
	}
	response := &protocol.FenceResponse{Incarnation: s.getHighestIncarnation()}
	if placement := s.getPlacement(); placement != nil {
		response.Placements = append(response.Placements, placement)
	}
	return response
}

func (s *server) applyOrder(order *protocol.Order) error {
	if err := lifecycle.CheckFence(s.id, order, s.disk.fence); err != nil {
		s.markBranch("order refused by fence", s.host)
		return err
	}
	s.persistReceived(order.Route, nil)
	return nil
}
