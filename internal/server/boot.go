package server

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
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
	s.Logger.Error("this process only routes requests while the other one runs; run one process for each server ID", "error", s.Boot.CheckCurrent())
	if !masterlink.WaitUntilSuccessorStops(ctx, s.Node) {
		return nil
	}
	s.Logger.Warn("restarting the server", "reason", errSuccessorStopped)
	return errSuccessorStopped
}
