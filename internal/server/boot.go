package server

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const bootCheckInterval = 500 * time.Millisecond

// watchBoot calls stopReports when ctx ends or a later boot supersedes the server, which then only routes requests.
func (s *server) watchBoot(ctx context.Context, stopReports context.CancelFunc) {
	defer stopReports()
	for wait.Sleep(ctx, bootCheckInterval) {
		if err := s.Boot.CheckCurrent(); err != nil {
			s.Logger.Error("this process only routes requests until it is restarted; run one process for each server ID", "error", err)
			return
		}
	}
}
