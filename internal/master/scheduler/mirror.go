package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// mirroring is the scheduler's state for a peer site.
type mirroring struct {
	// cursor has the highest volume.changeNumber. Its Leader is zero before the first listing.
	cursor     protocol.SiteCursor
	peerCopies map[clustermap.VolumeID]lifecycle.PeerCopy
}

// ListSiteVolumes implements protocol.ListSiteVolumes, without the lag.
func (s *Scheduler) ListSiteVolumes(ctx context.Context, cursor *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	mayLackVolumes := !s.HasKnownAllVolumes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mirroring.cursor.Leader = cmp.Or(s.mirroring.cursor.Leader, clustermap.NewRandomID[uint64]())
	response := &protocol.ListSiteVolumesResponse{Next: s.mirroring.cursor, MayLackVolumes: mayLackVolumes || s.checkReportingHolders() != nil}
	if *cursor == response.Next {
		return response, nil
	}
	var changed []*volume
	for _, entry := range s.volumes {
		if cursor.Leader != response.Next.Leader || entry.changeNumber > cursor.ChangeNumber {
			changed = append(changed, entry)
		}
	}
	if response.HasMore = len(changed) > maxBatchVolumeCount; response.HasMore {
		slices.SortFunc(changed, func(a, b *volume) int { return cmp.Compare(a.changeNumber, b.changeNumber) })
		changed = changed[:maxBatchVolumeCount]
		response.Next.ChangeNumber = changed[len(changed)-1].changeNumber
	}
	for _, entry := range changed {
		// The status of a volume with an unplanned placement is outdated, and its next decision lists it.
		if record := s.state.GetRecord(entry.id); record != nil && (entry.placement == record.Placement || record.Placement.IsFenced()) {
			response.Volumes = append(response.Volumes, s.summarizeVolume(record.Placement, &entry.status))
		} else if record != nil {
			response.SkippedVolumes = append(response.SkippedVolumes, entry.id)
		}
	}
	return response, nil
}

func (s *Scheduler) summarizeVolume(placement *clustermap.Placement, status *protocol.VolumeStatus) protocol.SiteVolume {
	summary := protocol.SiteVolume{
		Volume: placement.Volume, Origin: placement.GetOrigin(s.state.Cluster()), IsImported: placement.Origin != 0, Attachment: placement.Attachment,
		State: placement.State, Generation: placement.Generation, SizeLimit: placement.SizeLimit,
		NeedleCount: max(status.NeedleCount-status.GarbageCount, 0), NeedleBytes: max(status.NeedleBytes-status.GarbageBytes, 0),
		IsIncomplete: status.IsIncomplete, IsUnreadable: status.Health == protocol.Unreadable,
		MergedAttachment: placement.MergedAttachment, MayLackPhotos: status.MayLackPhotos, IsAwaitingImport: placement.IsAwaitingImport(),
	}
	reportCounts := map[uint64]int{}
	for _, report := range s.registry.GetReports(placement.Volume) {
		if report.JournalDigest != 0 && s.isServingMember(placement, &report) {
			if reportCounts[report.JournalDigest]++; reportCounts[report.JournalDigest] > reportCounts[summary.JournalDigest] {
				summary.JournalDigest = report.JournalDigest
			}
		}
	}
	return summary
}

func (s *Scheduler) isServingMember(placement *clustermap.Placement, report *lifecycle.Report) bool {
	return report.SyncedEpoch != clustermap.Epoch{} && placement.HasMember(report.Server) && s.registry.GetServerState(report.Server).IsLive
}

// CreateMirrors commits a copy of as many of the peer's volumes as fit one command, unless the attachment has changed.
// A copy is writable if the source has logs that may grow. Otherwise it waits for an import.
func (s *Scheduler) CreateMirrors(issued clustermap.Attachment, sources []protocol.SiteVolume) (failure error) {
	// A second copy of a volume that the leader does not know would lack its deletes.
	if err := s.CheckVolumeSet(); err != nil {
		return err
	}
	_, err := s.commitBatch(func(current *batch) error {
		if s.state.GetAttachment() != issued {
			return nil
		}
		policy := s.getPolicy(current.now)
		policy.PlanSpace(s.listVolumeUsage(current))
		for _, source := range sources[:min(len(sources), maxBatchVolumeCount)] {
			if s.volumes[source.Volume] != nil {
				continue
			}
			chooseMembers := policy.ChooseImportedVolume
			if !source.IsImported && source.State == clustermap.Writable {
				chooseMembers = func(size int64) (*clustermap.Placement, error) { return policy.ChooseMirror(size, source.SizeLimit) }
			}
			created, err := chooseMembers(source.NeedleBytes)
			if err != nil {
				failure = fmt.Errorf("volume %s of the peer site has no servers here: %w", source.Volume, err)
				continue
			}
			created.Volume, created.Origin, created.Epoch = source.Volume, source.Origin, clustermap.Epoch{Incarnation: s.state.Incarnation(), Counter: 1}
			if created.Attachment, created.MergedAttachment = issued, issued; created.State == clustermap.Writable {
				created.PermitDuration = s.config.UploadPermitDuration
			}
			current.records[source.Volume] = &lifecycle.Record{Volume: source.Volume, ScrubTime: current.now, Placement: created}
			current.addEvent("mirror", source.Volume, "created a mirror", "the peer site has the volume")
		}
		return nil
	})
	return cmp.Or(err, failure)
}

// SetPeerCopies replans the volumes whose entry changes.
func (s *Scheduler) SetPeerCopies(copies map[clustermap.VolumeID]lifecycle.PeerCopy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mirroring.peerCopies == nil {
		s.mirroring.peerCopies = map[clustermap.VolumeID]lifecycle.PeerCopy{}
	}
	for id, peerCopy := range copies {
		if s.mirroring.peerCopies[id] == peerCopy {
			continue
		}
		if s.mirroring.peerCopies[id] = peerCopy; peerCopy == (lifecycle.PeerCopy{}) {
			delete(s.mirroring.peerCopies, id)
		}
		s.markDirty(s.getVolume(id))
	}
}

// RunPeerJob runs a job that reads the peer's copy of a volume on a random member. It runs beside the volume's task,
// because it changes no shard, log or placement.
func (s *Scheduler) RunPeerJob(ctx context.Context, id clustermap.VolumeID, kind protocol.JobKind) (*protocol.JobStatus, error) {
	s.mutex.Lock()
	job := &lifecycle.Job{Kind: kind, Incarnation: s.state.Incarnation(), Placement: s.state.GetRecord(id).Placement, Imports: true, IsFromPeer: true}
	var executors []clustermap.ServerID
	for _, report := range s.registry.GetReports(id) {
		if s.isServingMember(job.Placement, &report) {
			executors = append(executors, report.Server)
		}
	}
	if len(executors) > 0 {
		job.Executor = executors[s.random.IntN(len(executors))]
	}
	s.mutex.Unlock()
	if job.Executor == 0 {
		return nil, errcode.Unavailable.Errorf("no member of volume %s has caught up", id)
	}
	return s.pollJob(ctx, job.Executor, s.buildJobRequest(job), func(*protocol.JobStatus) {})
}

// StartPeerRestore restores the named volumes from the peer site. An operation for all volumes restores lostVolumes, and
// fails for each of failures. The mirroring imports those without a generation by itself, so it only reports on them.
func (s *Scheduler) StartPeerRestore(request *protocol.Operation, lostVolumes []clustermap.VolumeID, failures []string) (*protocol.OperationStatus, error) {
	return s.commitOperation(request, func(current *batch, operation *masterstate.Operation) error {
		if !request.All {
			return s.recoverVolumes(current, operation, request)
		}
		for _, id := range lostVolumes {
			if s.state.GetRecord(id).Placement.IsAwaitingImport() {
				current.addIntent(operation, id, lifecycle.Intent{IsFromPeer: true})
			} else if err := s.recoverVolumes(current, operation, newPeerRestore(id)); err != nil {
				recordFailure(operation, err.Error())
			}
		}
		for _, failure := range failures {
			recordFailure(operation, failure)
		}
		return nil
	})
}

// ReopenFromPeer starts the restore of a retired volume that the peer site still has, unless it needs a statement of an operator.
func (s *Scheduler) ReopenFromPeer(id clustermap.VolumeID) error {
	request := newPeerRestore(id)
	_, err := s.commitOperation(request, func(current *batch, operation *masterstate.Operation) error {
		if operation.IsAutomatic = true; !s.state.GetRecord(id).Placement.IsFenced() {
			return errcode.Conflict.Errorf("volume %s is not retired", id)
		}
		return s.recoverVolumes(current, operation, request)
	})
	return err
}

func newPeerRestore(id clustermap.VolumeID) *protocol.Operation {
	return &protocol.Operation{ID: clustermap.NewRandomID[uint64](), Kind: protocol.OperationRestore, Volumes: []clustermap.VolumeID{id}, IsFromPeer: true}
}

// recordFailure counts a volume for which operation has no intent.
func recordFailure(operation *masterstate.Operation, failure string) {
	operation.PendingCount++
	recordOutcome(operation, lifecycle.Outcome{Failure: failure})
}
