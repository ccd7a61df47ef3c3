package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	clusterID           clustermap.ClusterID = 1
	minHeartbeatGap                          = 20 * time.Millisecond
	heartbeatRetryDelay                      = 100 * time.Millisecond
	logHeaderSize                            = 64
)

var (
	heartbeatMethod = method{heartbeatTraffic, protocol.HeartbeatInterval}
	directories     = []clustermap.DirectoryReport{{CapacityBytes: 1 << 40, FreeBytes: 1 << 40}}
	fullDirectories = []clustermap.DirectoryReport{{CapacityBytes: 1 << 40}}
)

func (s *server) markReportChanged() {
	s.isReportChanged = true
	s.reportWakeup.notifyAll()
}

// sendHeartbeats stands for masterlink.Reporter. It stays with a deposed leader until a request fails.
func (s *server) sendHeartbeats() {
	var acknowledgedSequence uint64
	target := s.findLeader()
	for sequence := uint64(1); s.boot.CheckCurrent() == nil; sequence++ {
		s.exchangeAddresses()
		s.resolveMissedBoot()
		request := s.buildHeartbeat(sequence, acknowledgedSequence)
		s.isReportChanged = false
		needsInventory, err := s.sendHeartbeat(target, request)
		if err != nil {
			s.sleep(heartbeatRetryDelay)
			s.isReportChanged, target = true, s.findLeader()
			continue
		}
		s.host.hasJoinedCluster, acknowledgedSequence = true, sequence
		if needsInventory {
			s.isReportChanged, acknowledgedSequence = true, 0
		}
		if s.sleep(minHeartbeatGap); !s.isReportChanged {
			s.waitForSignal(&s.reportWakeup, protocol.HeartbeatInterval-minHeartbeatGap)
		}
	}
	s.restartWhenAlone()
}

func (s *server) findLeader() *leader {
	if deposed := s.masters.deposedLeader; deposed != nil && deposed.hasSeparateLog && !deposed.isStopped && s.drawBool(0.5) {
		return deposed
	}
	return s.masters.leader
}

func (s *server) sendHeartbeat(target *leader, request *protocol.HeartbeatRequest) (needsInventory bool, err error) {
	waiting := s.currentTask
	exchangeMessages(s.process, masterAddress, heartbeatMethod, func(reply replyFunc[bool]) {
		if target.isStopped || target.lostAddresses.contains(s.machine.address) {
			reply(false, errUnreachable)
		} else {
			target.dispatch(func() { reply(target.handleHeartbeat(request), nil) })
		}
	}, func(response bool, callErr error) {
		if registered := target.registry.GetServer(s.id); callErr == nil && registered != nil {
			s.addressBook.MergeServers(registered.Entry) // This stands for the map stream.
		}
		needsInventory, err = response, callErr
		s.resumeTask(waiting)
	})
	s.suspendTask()
	return needsInventory, err
}

func (s *server) buildHeartbeat(sequence, baseSequence uint64) *protocol.HeartbeatRequest {
	request := &protocol.HeartbeatRequest{
		Server: s.boot.RefreshEntry(), BootID: s.bootID,
		Sequence: sequence, BaseSequence: baseSequence, Directories: directories, Incarnation: s.getHighestIncarnation(),
	}
	if s.host.isFull {
		request.Directories = fullDirectories
	}
	if s.host.hasJoinedCluster {
		request.Cluster = clusterID
	}
	if s.isReportChanged || baseSequence == 0 {
		request.Volumes = []protocol.VolumeReport{s.buildReport()}
	}
	return request
}

func (s *server) buildReport() protocol.VolumeReport {
	report := protocol.VolumeReport{Volume: volumeID, HasUploadMark: s.HasUploadMark(), Discard: s.disk.discard}
	if status := s.member.GetStatus(volumeID); status.Placement != nil {
		report.Epoch, report.SyncedEpoch, report.DeletedBytes = status.Placement.Epoch, status.SyncedEpoch, status.DeletedBytes
		report.HasDamagedJournal = s.journal.Condition == tombstone.Damaged
	}
	if s.disk.hasLog {
		needleCount := s.disk.logPhotos.countPhotos()
		report.Replica = &protocol.ReplicaReport{FileBytes: logHeaderSize + needleCount*recordSize, NeedleCount: needleCount, IsCaughtUp: s.isLogCaughtUp}
	}
	for _, file := range s.disk.shards {
		isIntact, isChecked := s.isShardIntact[file.installID]
		report.Shards = append(report.Shards, protocol.ShardReport{
			ShardCopy: file.getName(), NeedleCount: file.photos.countPhotos(), NeedleBytes: file.photos.countPhotos() * recordSize,
			ExcludedBytes: file.excludedBytes, IsIncomplete: file.isIncomplete, IsVerified: isIntact, IsCorrupt: isChecked && !isIntact,
			RetainedGenerations: file.listRetainedGenerations(), IsIrreplaceable: s.isShardIrreplaceable[file.installID],
		})
	}
	return report
}
