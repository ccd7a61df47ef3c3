package server

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

var _ masterlink.Inventory = (*server)(nil)

func (s *server) DescribeServer() *protocol.HeartbeatRequest {
	traffic := s.photos.TakeTraffic()
	traffic.UploadCount = s.replicas.TakeUploadCount()
	return &protocol.HeartbeatRequest{
		Server:      s.Self(),
		Cluster:     s.Directories.Cluster(),
		BootID:      s.BootID,
		Directories: s.Directories.Inspect(),
		Traffic:     traffic,
		Incarnation: s.getHighestIncarnation(),
		IsEmpty:     s.isEmpty(),
		IsReady:     s.hasCaughtUp(),
		Info:        protocol.GetNodeInfo(s.Client),

		HasPredecessor:   s.gossip.Predecessor.MayHavePermits(),
		NeedsCompleteMap: s.Boot.NeedsCompleteMap(),
	}
}

func (s *server) ListVolumes() []clustermap.VolumeID {
	return slices.Concat(s.members.ListVolumes(), s.replicas.ListVolumes(), s.shards.ListVolumes())
}

func (s *server) BuildReport(volume clustermap.VolumeID) protocol.VolumeReport {
	report := s.drops.BuildReport(volume)
	s.counter.FillReport(&report)
	if s.Backup != nil || s.PeerSite != nil {
		report.JournalDigest = backup.GetJournalDigest(tombstone.RemoveMarks(s.members.GetJournalSummary(volume).Digest, report.HasUploadMark, s.members.HasSealMark(volume)))
	}
	isIncomplete := slices.ContainsFunc(report.Shards, func(shard protocol.ShardReport) bool { return shard.IsIncomplete })
	if stored := s.members.GetPlacement(volume); isIncomplete && stored != nil && stored.Epoch == report.Epoch {
		report.AcknowledgedGeneration = new(stored.AcknowledgedGeneration)
	}
	return report
}

func (s *server) isEmpty() bool { return s.getHighestIncarnation() == 0 && len(s.ListVolumes()) == 0 }

func (s *server) getHighestIncarnation() uint64 {
	return max(s.Directories.Fence(), s.members.HighestIncarnation())
}
