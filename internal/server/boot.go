package server

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const bootCheckInterval = 500 * time.Millisecond

// errReclaimNeedsRestart ends a start with Config.ReclaimsID that has only now learned of its successor.
var errReclaimNeedsRestart = errors.New("the files must be closed before they are marked as outdated")

// watchBoot calls stopReports when ctx ends or a later boot supersedes the server, which then only routes requests.
// It returns once ctx ends, or with errReclaimNeedsRestart.
func (s *server) watchBoot(ctx context.Context, stopReports context.CancelFunc, reclaimsID bool) error {
	defer stopReports()
	for s.Boot.CheckCurrent() == nil {
		if !wait.Sleep(ctx, bootCheckInterval) {
			return nil
		}
	}
	if reclaimsID && !s.Boot.IsEstablished() {
		return errReclaimNeedsRestart
	}
	stopReports()
	s.Logger.Error("this process only routes requests: run the server on the disks of its later start, or restart this one with --reclaim-id if those are lost",
		"error", s.Boot.CheckCurrent())
	<-ctx.Done()
	return nil
}
