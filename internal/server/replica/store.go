// Package replica keeps a server's needle logs: it replicates uploads, recovers after a start, and
// stops appends when a volume is frozen.
package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// sizeReportInterval is the shortest time between two reports of a growing log.
const sizeReportInterval = time.Second

// Store holds the replicas of one server. It is safe for concurrent use.
type Store struct {
	node         *node.Node
	members      *journalsync.Table
	maxPhotoSize int64
	// missingNeedleDelay is the time after which a needle that only other replicas have is no upload in progress.
	missingNeedleDelay time.Duration
	metrics            metrics
	uploadCount        atomic.Uint64
	// scanSignal makes Run look for replicas to recover.
	scanSignal wait.Signal
	mergeSlots *semaphore.Weighted
	loadLogs   func() error
	isLoaded   atomic.Bool
	unscanned  *unscannedLogs

	// fileMutex serializes the creation and the removal of log files, and guards isClosed. Their I/O uses
	// RunOperation, so a hung directory releases it.
	fileMutex sync.Mutex
	isClosed  bool

	// mutex guards the fields below. A writer holds fileMutex too.
	mutex    sync.RWMutex
	replicas map[clustermap.VolumeID]*replica
	// unreadableFiles may hold the only copy of a needle, so they stay until the leader drops them.
	unreadableFiles map[clustermap.VolumeID][]unreadableFile
}

// replica is one open log.
type replica struct {
	volume   clustermap.VolumeID
	log      *needlelog.Log
	file     logFile
	bootID   clustermap.BootID
	openTime time.Time
	// barrier is read-locked by an upload from its freeze check until its needle is synced here. A
	// listing locks it, so it includes every upload that passed the check.
	barrier sync.RWMutex
	// caughtUp is closed once the log holds every acknowledged upload. That stays true, because each
	// later acknowledgement needs this log or that of a later boot.
	caughtUp            chan struct{}
	isRecoveryStarted   atomic.Bool
	isSizeReportPending atomic.Bool
	isSealRequested     atomic.Bool
	// isNeedleAwaited is set while sealIfStillMissing waits.
	isNeedleAwaited atomic.Bool
	verifications   singleflight.Group
	// isUploadMarkStored is set once a quorum has confirmed the upload mark to this boot.
	isUploadMarkStored atomic.Bool
	// isDropping is set while Drop removes the file, and after it has.
	isDropping atomic.Bool
	// activeUploadCount is the number of needles that the primary has started to append, and is replicating.
	activeUploadCount atomic.Int64
	// stalledAppendCount is the number of appends that have outlasted their timeout. They hold no share of
	// admission.Append, so the log refuses further uploads, which bounds their memory.
	stalledAppendCount atomic.Int64
	partialLogs        partialLogs
}

func newReplica(id clustermap.VolumeID, log *needlelog.Log, file logFile) *replica {
	return &replica{
		volume: id, log: log, file: file,
		bootID: clustermap.NewRandomID[clustermap.BootID](), openTime: time.Now(), caughtUp: make(chan struct{}),
	}
}

func (r *replica) isCaughtUp() bool { return wait.IsClosed(r.caughtUp) }

// Open lists the logs and registers the RPC handlers. The caller calls LoadLogs next.
func Open(n *node.Node, members *journalsync.Table, maxPhotoSize int64) *Store {
	s := &Store{
		node: n, members: members, maxPhotoSize: maxPhotoSize, missingNeedleDelay: 30 * time.Second, metrics: newMetrics(n.Metrics),
		scanSignal: wait.NewSignal(), mergeSlots: semaphore.NewWeighted(maxConcurrentMerges), unscanned: newUnscannedLogs(),
		unreadableFiles: map[clustermap.VolumeID][]unreadableFile{}, replicas: map[clustermap.VolumeID]*replica{},
	}
	files, err := s.listLogFiles()
	s.loadLogs = sync.OnceValue(func() error {
		if err != nil {
			return err
		}
		return s.loadFiles(files)
	})
	members.ExpectJournals(slices.Collect(maps.Keys(files)))
	n.Directories.OnFailure(func(*datadir.Directory) { s.scanSignal.Notify() })
	protocol.Upload.Handle(n.Server, s.handleUpload)
	protocol.Replicate.Handle(n.Server, s.handleReplicate)
	protocol.ProbeLog.Handle(n.Server, s.handleProbeLog)
	protocol.ListNeedles.Handle(n.Server, s.handleListNeedles)
	protocol.ListLogPage.Handle(n.Server, s.handleListLogPage)
	protocol.FetchNeedle.Handle(n.Server, s.handleFetchNeedle)
	return s
}

// Close closes the logs.
func (s *Store) Close() (err error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.isClosed = true
	for _, r := range s.listReplicas() {
		err = errors.Join(err, s.closeReplica(r))
	}
	for id := range s.unreadableFiles {
		s.closeUnreadableFiles(id)
	}
	return err
}

// Find returns the unverified record of a needle. It ignores tombstones. The error is errcode.Moved
// if the server has no log, errcode.NotFound if absence is proved, and otherwise errcode.Unavailable.
func (s *Store) Find(id photoid.ID) (vfs.Section, error) {
	r := s.getReplica(id.Volume)
	// The flag is read first: a merge may add the needle and finish after the lookup.
	isCaughtUp := r != nil && r.isCaughtUp()
	record, err := s.FindLocalRecord(id)
	if err != nil && isCaughtUp {
		err = s.explainAbsence(r, id)
	}
	return record, err
}

// FindLocalRecord is Find without the proof of absence, and so calls no other server.
func (s *Store) FindLocalRecord(id photoid.ID) (vfs.Section, error) {
	if !s.isLoaded.Load() {
		if record, found := s.unscanned.searchNeedle(id); found {
			return record, nil
		}
	}
	if r := s.getReplica(id.Volume); r != nil {
		if record, found := r.log.Find(id); found && !r.log.IsNeedleDamaged(id) {
			return record, nil
		}
		for _, log := range append(s.listUnmergedLogs(r), r.log) {
			if record, found := log.Find(id); found {
				return record, nil
			}
		}
	} else if !s.requestLog(id.Volume) {
		return vfs.Section{}, s.node.AttachRoute(id.Volume, s.newNoLogError(id.Volume))
	}
	return vfs.Section{}, s.node.AttachRoute(id.Volume, s.newRecoveringError(id.Volume))
}

// explainAbsence returns the error for a needle that the caught-up log r lacks.
func (s *Store) explainAbsence(r *replica, id photoid.ID) error {
	if !s.isOriginal(r.volume) || s.getListedPlacement(r.volume) == nil {
		return s.describeAbsence(id)
	}
	switch peers := s.collectPeerPages(r, &protocol.LogPageRequest{Start: id}); {
	case len(peers.ListIDs()) > 0:
		s.sealIfStillMissing(r, id)
	case peers.ProveAbsence():
		return errcode.NotFound.Errorf("photo %s does not exist", id.Redacted())
	}
	return s.node.AttachRoute(id.Volume, errcode.Unavailable.Errorf("log on server %s lacks photo %s, which another replica may have", s.node.ID, id.Redacted()))
}

// isCurrentLog waits for a sync, which a quorum refuses if a later boot of this server may have taken uploads.
func (s *Store) isCurrentLog(r *replica) bool {
	return s.isOpen(r) && s.members.WaitForFullSync(context.Background(), r.volume) == nil
}

// ListVolumes returns the volumes that have a log, readable or not. A volume may appear twice.
func (s *Store) ListVolumes() []clustermap.VolumeID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(s.replicas)), maps.Keys(s.unreadableFiles))
}

// FillReport sets report.HasUnreadableLog, and report.Replica if the server has a log or is listed as a replica.
func (s *Store) FillReport(report *protocol.VolumeReport) {
	report.HasUnreadableLog = s.hasUnreadableFile(report.Volume)
	if r := s.getReplica(report.Volume); r != nil {
		isCaughtUp := r.isCaughtUp()
		status, needsSeal := s.getStatus(r)
		report.Replica = &protocol.ReplicaReport{
			FileBytes: status.FileBytes, NeedleCount: int64(status.NeedleCount), IsCaughtUp: isCaughtUp, NeedsSeal: needsSeal,
			IsMarked: !isCaughtUp && s.getLogState(r).IsMarked(), IsRolledBack: !isCaughtUp && s.getLogState(r).IsRolledBack(), IsDamaged: status.IsDamaged, BootID: r.bootID, PartialLogMask: r.partialLogs.getMask(),
		}
		report.HasStalledFile = report.HasStalledFile || s.node.IsStalled(r.file.directory)
	} else if s.requestLog(report.Volume) {
		report.Replica = &protocol.ReplicaReport{}
	}
}

// TakeUploadCount returns the number of uploads acknowledged since the previous call.
func (s *Store) TakeUploadCount() uint64 { return s.uploadCount.Swap(0) }

// getStatus lets only the primary request the seal of a full volume, once its uploads have ended. The
// freeze would otherwise fail the upload that has filled the volume, and its retry on the next one.
func (s *Store) getStatus(r *replica) (status needlelog.Status, needsSeal bool) {
	sizeLimit, isPrimary := int64(0), false
	if placement := s.getListedPlacement(r.volume); placement != nil {
		sizeLimit, isPrimary = placement.SizeLimit, placement.Replicas[0] == s.node.ID && placement.Origin == 0
	}
	status = r.log.GetStatus(sizeLimit)
	return status, r.isSealRequested.Load() || status.Failure != nil || s.members.HasSealMark(r.volume) || isPrimary && status.IsFull && r.activeUploadCount.Load() == 0
}

// scheduleReport reports the need for a seal at once, and a new size after sizeReportInterval.
func (s *Store) scheduleReport(r *replica, hasGrown bool) {
	if hasGrown && s.node.Backup != nil {
		// The time that the backup covers relies on each heartbeat having every earlier upload.
		s.node.QueueReport(r.volume)
	}
	if _, needsSeal := s.getStatus(r); needsSeal && r.isSealRequested.CompareAndSwap(false, true) {
		s.node.MarkChanged(r.volume)
	} else if hasGrown && r.isSizeReportPending.CompareAndSwap(false, true) {
		time.AfterFunc(sizeReportInterval, func() {
			r.isSizeReportPending.Store(false)
			s.node.MarkChanged(r.volume)
		})
	}
}

// reportAppend schedules the report that follows an append, and returns err, the append's result.
func (s *Store) reportAppend(r *replica, err error) error {
	r.file.reportError(err)
	s.scheduleReport(r, err == nil)
	if err != nil && errcode.Classify(err) == errcode.Internal {
		// Another volume can take the upload, so a disk error is retryable.
		return errcode.Unavailable.Errorf("log of volume %s on server %s has failed: %v", r.volume, s.node.ID, err)
	}
	return err
}

func (s *Store) getReplica(id clustermap.VolumeID) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[id]
}

func (s *Store) listReplicas() []*replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.replicas))
}

// isOpen reports whether r has been neither dropped nor lost with its directory.
func (s *Store) isOpen(r *replica) bool { return s.getReplica(r.volume) == r }

// getListedPlacement returns the journal's placement if it lists the server as a replica, or nil.
func (s *Store) getListedPlacement(id clustermap.VolumeID) *clustermap.Placement {
	if placement := s.members.GetPlacement(id); placement != nil && placement.HasReplica(s.node.ID) {
		return placement
	}
	return nil
}

// requestLog makes Run create a missing log, and reports whether the server should have one.
func (s *Store) requestLog(id clustermap.VolumeID) bool {
	isListed := s.getListedPlacement(id) != nil
	if isListed {
		s.scanSignal.Notify()
	}
	return isListed
}

// listPeers returns the other replicas of placement.
func (s *Store) listPeers(placement *clustermap.Placement) []transport.Peer {
	peers := make([]transport.Peer, 0, clustermap.ReplicaCount-1)
	for _, id := range placement.Replicas {
		if id != s.node.ID {
			peers = append(peers, s.node.GetPeer(id))
		}
	}
	return peers
}

func (s *Store) newNoLogError(id clustermap.VolumeID) error {
	return errcode.Moved.Errorf("server %s has no log of volume %s", s.node.ID, id)
}

func (s *Store) newRecoveringError(id clustermap.VolumeID) error {
	return errcode.Unavailable.Errorf("log of volume %s on server %s has not caught up with the other replicas", id, s.node.ID)
}
