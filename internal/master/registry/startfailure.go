package registry

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// StartFailureTimeout is how long a failed start counts without another report. It exceeds a restart by a supervisor and an election.
const StartFailureTimeout = 15 * time.Second

// RecordStartFailure records a directory that is out of service for the servers at failure.Address. Their liveness does not change.
func (r *Registry) RecordStartFailure(failure *protocol.StartFailure, now time.Time) {
	r.latestStartFailure, r.latestStartFailureTime = *failure, now
	for _, server := range r.servers {
		if server.Entry.Address != failure.Address || server.IsReplaced {
			continue
		}
		if server.startFailureTime = now; server.UnusableDirectory != failure.Directory {
			server.UnusableDirectory = failure.Directory
			r.recordEvent(server, now, "cannot start", describeStartFailure(failure.Reason))
		}
		server.startFailureReason = failure.Reason
	}
}

func describeStartFailure(reason string) string {
	return cmp.Or(reason, "one of its directories is missing or has failed; its log names it")
}

// describeLatestStartFailure returns "" once that start has succeeded, or has not been repeated for StartFailureTimeout.
func (r *Registry) describeLatestStartFailure() string {
	if r.latestStartFailure.Address == "" || r.expiryTime.Sub(r.latestStartFailureTime) > StartFailureTimeout {
		return ""
	}
	for _, server := range r.servers {
		if server.Entry.Address == r.latestStartFailure.Address && server.isReporting && server.sequenceTime.After(r.latestStartFailureTime) {
			return ""
		}
	}
	return fmt.Sprintf("a directory of the server at %s, which cannot start,", r.latestStartFailure.Address)
}

func (r *Registry) expireStartFailure(server *Server, now time.Time) {
	if server.UnusableDirectory != "" && now.Sub(server.startFailureTime) > StartFailureTimeout {
		server.UnusableDirectory = ""
		r.markChanged(server, true)
	}
}
