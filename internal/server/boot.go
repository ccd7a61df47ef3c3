package server

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const bootCheckInterval = 500 * time.Millisecond

var errSuccessorStopped = errors.New("the later start of this server has stopped")

// watchBoot calls stopReports when ctx ends or a later boot supersedes the server, which then only routes requests.
// It returns errSuccessorStopped if the server must start a new boot.
func (s *server) watchBoot(ctx context.Context, stopReports context.CancelFunc) error {
	defer stopReports()
	for s.Boot.CheckCurrent() == nil {
		if !wait.Sleep(ctx, bootCheckInterval) {
			return nil
		}
	}
	stopReports()
	s.gossip.PersistSupersession()
	s.Logger.Error("this process only routes requests while the other one runs; run one process for each server ID", "error", s.Boot.CheckCurrent())
	if !masterlink.WaitUntilSuccessorStops(ctx, s.Node, s.masters) {
		return nil
	}
	s.Logger.Warn("restarting the server", "reason", errSuccessorStopped)
	s.hasOutdatedFiles = true
	return errSuccessorStopped
}

// markFilesOutdated raises the expected revisions of the logs and journals of volumes, which must be closed.
// Until its catch-up, each file then counts as damaged, and proves no absence of an upload or a delete.
func markFilesOutdated(directories *datadir.Set, volumes []clustermap.VolumeID) {
	for _, subdirectory := range []datadir.Subdirectory{datadir.Journals, datadir.Replicas} {
		expected, raised := directories.ListExpectedFiles(subdirectory), datadir.Revisions{}
		for _, volume := range volumes {
			raised[volume] = expected[volume] + 1
		}
		directories.RecordFiles(subdirectory, raised)
	}
}
