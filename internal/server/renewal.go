package server

import (
	"context"
	"errors"
)

var errIDRenewed = errors.New("the server has taken a new ID")

// renewIDOnRequest returns errIDRenewed once the server must start a new boot, or nil if ctx ends first.
func (s *server) renewIDOnRequest(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.renewalRequests:
		}
		if err := s.Directories.RenewID(s.ID); err != nil {
			s.Logger.Error("cannot store a new server ID; the next heartbeat repeats the attempt", "error", err)
			continue
		}
		s.Logger.Info("restarting under a new ID, because a removed ID never gets a slot again", "removed_id", s.ID, "id", s.Directories.GetCurrentID())
		return errIDRenewed
	}
}
