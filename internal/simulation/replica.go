package simulation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
)

// This file stands for package replica. The exported methods implement replication.Replica.

const (
	minRecoveryRetryDelay = 10 * time.Millisecond
	maxRecoveryRetryDelay = 500 * time.Millisecond
)

var (
	replicateMethod = method{uploadTraffic, 2 * time.Second}
	probeMethod     = method{listingTraffic, 2 * time.Second}
	fetchMethod     = method{transferTraffic, 2 * time.Second}
	listingMethod   = method{listingTraffic, 10 * time.Second}

	errNoLog          = errors.New("server has no log")
	errLogNotCaughtUp = errors.New("log has not caught up")
	errMissingNeedle  = errors.New("no source holds a listed needle")
)

func (s *server) createLogIfListed() {
	if !s.disk.hasLog && s.GetListedPlacement() != nil {
		s.disk.hasLog, s.logBootID = true, drawID[clustermap.BootID](s.simulation)
		s.appendNeedles(0)
		s.startTask(s.recoverLog)
	}
}

func (s *server) appendNeedles(photos photoSet) {
	s.disk.logPhotos |= photos
	s.syncDisk()
	s.markReportChanged()
}

func (s *server) recoverLog() {
	recovery := replication.NewRecovery(s.id, s)
	for delay, bootID := minRecoveryRetryDelay, s.logBootID; s.disk.hasLog && s.logBootID == bootID; delay = min(2*delay, maxRecoveryRetryDelay) {
		if recovery.MergePeers(context.Background()) == nil && s.logBootID == bootID {
			s.clearLogMark()
			s.isLogCaughtUp, s.history.needsUploadCheck = true, true
			s.markReportChanged()
			s.markBranch("log caught up", s.host)
			return
		}
		s.sleep(delay)
	}
}

func (s *server) checkWritable() error {
	if err := replication.CheckFreezeMark(s.getPlacement()); err != nil {
		return err
	}
	if s.GetListedPlacement() == nil || !s.isLogCaughtUp {
		return errLogNotCaughtUp
	}
	return nil
}

// storeUpload runs on the primary. It returns the photo that it acknowledges, or none.
func (s *server) storeUpload() photoSet {
	if s.checkWritable() != nil || s.waitForUploadBarrier() != nil || s.checkWritable() != nil || s.history.nextKey == maxPhotoCount {
		return 0
	}
	photo := newPhotoSet(s.history.nextKey)
	s.history.nextKey++
	s.appendNeedles(photo)
	s.markBranch("needle appended", s.host)
	freezeMarks, err := callServers(s.process, s.getPlacement().Replicas[1:], replicateMethod, func(secondary *server) (*clustermap.Route, error) {
		if err := cmp.Or(secondary.checkWritable(), secondary.addressBook.CheckBoot(s.id, s.getVersion())); err != nil {
			secondary.markBranch("needle refused by secondary", secondary.host)
			return buildRoute(secondary.getPlacement()), err
		}
		secondary.appendNeedles(photo)
		secondary.markBranch("needle appended", secondary.host)
		return nil, nil
	})
	if err == nil && s.storeUploadMark() {
		return photo
	}
	for _, route := range freezeMarks {
		s.persistReceived(route, nil)
	}
	return 0
}

func (s *server) HasUploadMark() bool { return s.tombstones&newPhotoSet(uploadMarkKey) != 0 }

func (s *server) storeUploadMark() (isStored bool) {
	if placement := s.getPlacement(); !s.isUploadMarkStored && placement != nil && placement.HasMember(s.id) {
		batch := s.coordinateDelete(placement, uploadMarkKey, 0)
		s.isUploadMarkStored = batch.Outcome == readbarrier.Confirmed && replication.CheckFreezeMark(batch.GetPlacement()) == nil
	}
	return s.isUploadMarkStored
}

func (s *server) listLog(route *clustermap.Route) (*protocol.ListNeedlesResponse, error) {
	s.persistReceived(route, nil)
	if !s.disk.hasLog {
		return nil, errNoLog
	}
	defer s.markBranch("log listed", s.host)
	return s.ListOwnLog(), nil
}

func (s *server) ListOwnLog() *protocol.ListNeedlesResponse {
	response := &protocol.ListNeedlesResponse{
		BootID: s.logBootID, Route: buildRoute(s.getPlacement()), IsCaughtUp: s.isLogCaughtUp, IsMarked: s.disk.logState.IsMarked(),
	}
	for key := range s.disk.logPhotos.listKeys() {
		response.Needles = append(response.Needles, protocol.NeedleSummary{ID: getPhotoID(key), RecordSize: recordSize})
	}
	return response
}

func collectPhotos(needles []protocol.NeedleSummary) (photos photoSet) {
	for _, summary := range needles {
		photos |= newPhotoSet(summary.ID.Key)
	}
	return photos
}

// fetchNeedles returns the photos that the reachable logs on sources hold.
func (s *server) fetchNeedles(sources ...clustermap.ServerID) (photos photoSet) {
	logs, _ := callServers(s.process, sources, fetchMethod, func(source *server) (photoSet, error) { return source.disk.logPhotos, nil })
	for _, logPhotos := range logs {
		photos |= logPhotos
	}
	return photos
}

func (s *server) GetListedPlacement() *clustermap.Placement {
	if placement := s.getPlacement(); placement != nil && placement.HasReplica(s.id) {
		return placement
	}
	return nil
}

func (s *server) IsJournalCaughtUp() bool { return s.member.GetStatus(volumeID).IsCaughtUp }

func (s *server) SyncJournal(context.Context) error { return s.waitForFullSync() }

func (s *server) ConfirmBoots(_ context.Context, placement *clustermap.Placement) error {
	return s.confirmBoots(placement)
}

func (s *server) ApplyFreezeMark(route *clustermap.Route) error {
	s.persistReceived(route, nil)
	return nil
}

func (s *server) ProbeLog(_ context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	return callServer(s.process, peer, probeMethod, func(target *server) (*protocol.ListNeedlesResponse, error) {
		return target.listLog(s.addressBook.BuildRoute(placement))
	})
}

func (s *server) ListNeedles(_ context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	return callServer(s.process, peer, listingMethod, func(target *server) (*protocol.ListNeedlesResponse, error) {
		return target.listLog(s.addressBook.BuildRoute(placement))
	})
}

func (s *server) CopyNeedles(_ context.Context, peer clustermap.ServerID, needles []protocol.NeedleSummary) error {
	requested := collectPhotos(needles)
	if requested == 0 {
		return nil
	}
	if requested&^s.fetchNeedles(peer) != 0 || !s.disk.hasLog {
		return errMissingNeedle
	}
	s.appendNeedles(requested)
	s.markBranch("needles merged", s.host)
	return nil
}

func (s *server) HasNeedle(id photoid.ID) bool { return s.disk.logPhotos&newPhotoSet(id.Key) != 0 }
