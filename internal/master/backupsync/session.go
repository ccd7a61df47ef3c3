package backupsync

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A session runs a cycle after each job, and otherwise each tickInterval. It then pauses for cycleGapFactor times as
	// long as it has taken to start jobs, which bounds its CPU use while every volume is pending.
	tickInterval   = 250 * time.Millisecond
	cycleGapFactor = 10
)

// session keeps a backup current from one read of its checkpoint until an error of the store. One goroutine runs it.
type session struct {
	*Coordinator
	backupID metadata.ID
	// checkpoint holds the results of the jobs, and is committed each checkpointInterval.
	checkpoint   *backup.Checkpoint
	commitTime   time.Time
	hasCommitted bool
	// committedTime is the covered time of the last commit, on the monotonic clock.
	committedTime time.Time
	// committedLocalTime is the latest coverage.commonTime of a commit.
	committedLocalTime time.Time
	peer               peerHistory

	// observedTime is a time before which every change has been compared with the checkpoint. It is zero at first.
	observedTime time.Time
	// reportTimes is that of the last observation, and has the live servers. It is nil at first.
	reportTimes map[clustermap.ServerID]time.Time
	// volumeSetFailure is set while the leader may not know every volume.
	volumeSetFailure failure
	// absentVolumes holds the unretired volumes of the checkpoint that the session has not observed.
	absentVolumes map[clustermap.VolumeID]bool
	// pending holds the volumes that need a job, or have a loss. Every other one is in the backup as it was at observedTime.
	pending map[clustermap.VolumeID]*pendingVolume
	// uncheckedVolumes have finished a job, or a loss, since the last observation.
	uncheckedVolumes []clustermap.VolumeID
	// garbageCheckTime is the earliest time at which the garbage of a volume that is not pending expires.
	garbageCheckTime time.Time

	// erasure is nil unless one is running.
	erasure        *erasure
	erasureFailure failure
	// repairsCommonObjects applies to the next commit.
	repairsCommonObjects bool

	serverLoads map[clustermap.ServerID]serverLoad
	// inFlightBytes totals job.inFlightBytes by the result of isBulk.
	inFlightBytes map[bool]int64
	jobs          sync.WaitGroup
	// finishedMutex guards finishedJobs.
	finishedMutex sync.Mutex
	finishedJobs  []*job
}

type pendingVolume struct {
	id clustermap.VolumeID
	// isStale is set unless the backup has every change. It then has those from before coveredTime, which may be zero.
	isStale     bool
	coveredTime time.Time
	// loss is zero unless the cluster may lack changes of the volume. The backup then has those from before lossTime, which may be zero.
	loss     obstacle
	lossTime time.Time
	// isUnlisted is set until a committed checkpoint has the volume, so that no object is outside of every list.
	isUnlisted bool
	isRunning  bool
	// hasBacklog is set if the last job has not copied everything.
	hasBacklog bool
	// repair is set until a job has marked its segments in the index.
	repair  *protocol.BackupRepair
	failure failure
	// failedExecutor ran the last job that has failed.
	failedExecutor clustermap.ServerID
}

func newSession(c *Coordinator, backupID metadata.ID, checkpoint *backup.Checkpoint) *session {
	absentVolumes := map[clustermap.VolumeID]bool{}
	for _, record := range checkpoint.ListUnretiredVolumes() {
		absentVolumes[record.Volume] = true
	}
	return &session{
		Coordinator: c, backupID: backupID, checkpoint: checkpoint, absentVolumes: absentVolumes,
		pending: map[clustermap.VolumeID]*pendingVolume{}, serverLoads: map[clustermap.ServerID]serverLoad{}, inFlightBytes: map[bool]int64{},
	}
}

// run returns the error that has ended the session.
func (s *session) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer s.jobs.Wait()
	defer cancel()
	for {
		s.recordFinishedJobs()
		s.recordFinishedErasure()
		s.peer.recordLag(s.State.GetAttachment(), s.GetMirrorStatus)
		s.observeChanges()
		s.takeRepairs()
		flushTime := s.getFlushTime()
		if s.isCommitDue(flushTime) {
			if err := s.commitCheckpoint(ctx); err != nil {
				return err
			}
			s.addExpiredGarbage(ctx)
		}
		startTime := time.Now()
		s.startJobs(ctx, s.getLocalFlushTime(flushTime))
		s.publishProgress(flushTime)
		if !wait.Sleep(ctx, cycleGapFactor*time.Since(startTime)) || !s.wake.Wait(ctx, tickInterval) {
			return ctx.Err()
		}
	}
}

func (s *session) getFlushTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushTime
}

// getLocalFlushTime returns the time before which a flush needs the changes of this site's files.
func (s *session) getLocalFlushTime(flushTime time.Time) time.Time {
	if !s.committedTime.Before(flushTime) {
		return flushTime
	}
	return s.peer.findLocalTime(flushTime)
}

// observeChanges visits only the volumes whose reports or placement have changed.
func (s *session) observeChanges() {
	volumeSetErr := s.Scheduler.CheckVolumeSet()
	changed, reportTimes := s.Scheduler.TakeChangedVolumes(s.reportTimes == nil)
	// The volumes of a server that has just stopped being live may be among the changes only next time.
	reportTime := time.Now()
	for server, serverTime := range s.reportTimes {
		if _, isLive := reportTimes[server]; !isLive {
			reportTime = getEarlier(reportTime, serverTime)
		}
	}
	for _, serverTime := range reportTimes {
		reportTime = getEarlier(reportTime, serverTime)
	}
	s.reportTimes = reportTimes
	changed, s.uncheckedVolumes = append(changed, s.uncheckedVolumes...), nil
	s.visitVolumes(changed, s.observeVolume)
	if volumeSetErr != nil {
		s.volumeSetFailure.recordAttempt(time.Now(), "the backup may lack volumes: "+volumeSetErr.Error(), false)
		return
	}
	if err := s.checkAbsentVolumes(); err != nil {
		s.volumeSetFailure.recordAttempt(time.Now(), err.Error(), true)
		return
	}
	if s.volumeSetFailure = (failure{}); reportTime.After(s.observedTime) && len(reportTimes) > 0 {
		s.observedTime = reportTime
	}
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// visitVolumes observes the loss of each volume, and passes on only the reports of the servers in reportTimes.
// A partial log of a mirror does not count as caught up in them.
func (s *session) visitVolumes(volumes []clustermap.VolumeID, visit func(*clustermap.Placement, []lifecycle.Report)) {
	var live []lifecycle.Report
	s.Scheduler.VisitVolumes(volumes, func(placement *clustermap.Placement, reports []lifecycle.Report, assessment lifecycle.Assessment) {
		s.observeLoss(placement.Volume, assessment.Loss)
		s.observeRestore(placement.Volume, assessment)
		live = live[:0]
		for _, report := range reports {
			if report.Replica != nil && slices.Contains(assessment.PartialLogServers, report.Server) {
				report.Replica = new(*report.Replica)
				report.Replica.IsCaughtUp = false
			}
			if _, isLive := s.reportTimes[report.Server]; isLive {
				live = append(live, report)
			}
		}
		visit(placement, live)
	})
}

func (s *session) observeVolume(placement *clustermap.Placement, reports []lifecycle.Report) {
	record := s.checkpoint.GetVolume(placement.Volume)
	isNew := record.Volume == 0
	delete(s.absentVolumes, placement.Volume)
	if placement.IsFenced() {
		s.retireVolume(record)
		delete(s.pending, placement.Volume)
		return
	}
	if record.IsRetired || isNew && placement.Origin != 0 && !s.coversPeerSite() {
		defer s.resetCoveredTime(placement.Volume)
	}
	if record.IsRetired {
		// The volume is back in service, and its needles may have been erased.
		record.IsRetired = false
		s.checkpoint.SetVolume(record)
	}
	if isNew {
		s.checkpoint.SetVolume(metadata.VolumeRecord{Volume: placement.Volume, Origin: placement.GetOrigin(s.checkpoint.Owner)})
	}
	isStale, volume := !isCopied(record.Version, placement, reports), s.pending[placement.Volume]
	switch {
	case isStale && (volume == nil || !volume.isStale):
		volume = s.getPending(placement.Volume)
		volume.isStale, volume.coveredTime, volume.isUnlisted = true, s.observedTime, isNew
	case !isStale && volume != nil && volume.repair == nil:
		if volume.isStale = false; !volume.isRunning && !volume.hasLoss() && !s.hasExpiredGarbage(record) {
			delete(s.pending, placement.Volume)
		}
	}
}

func (s *session) getPending(id clustermap.VolumeID) *pendingVolume {
	if s.pending[id] == nil {
		s.pending[id] = &pendingVolume{id: id}
	}
	return s.pending[id]
}

func (s *session) isCommitDue(flushTime time.Time) bool {
	if time.Since(s.commitTime) >= checkpointInterval {
		return true
	}
	return s.committedTime.Before(flushTime) && (!s.peer.limitTime(s.getCoverage().allTime).Before(flushTime) ||
		slices.ContainsFunc(slices.Collect(maps.Values(s.pending)), func(volume *pendingVolume) bool { return volume.isUnlisted }))
}

func (s *session) commitCheckpoint(ctx context.Context) error {
	// A deposed leader lacks the newest volumes.
	if err := s.VerifyLeader(ctx); err != nil {
		return err
	}
	s.commitTime = time.Now()
	s.advanceCoveredTimes()
	checkpoint, repairsCommonObjects := s.checkpoint, s.repairsCommonObjects
	if err := s.useBackup(ctx, s.backupID, func(ctx context.Context, opened *backup.Backup) error {
		if repairsCommonObjects {
			if err := opened.RepairCommonObjects(ctx, checkpoint); err != nil {
				return err
			}
		}
		return opened.CommitCheckpoint(ctx, checkpoint)
	}); err != nil {
		return err
	}
	s.hasCommitted, s.repairsCommonObjects = true, false
	for _, volume := range s.pending {
		volume.isUnlisted = false
	}
	return nil
}
