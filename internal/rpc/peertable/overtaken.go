package peertable

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// IsOvertaken reports whether transfer has been idle for planner.MaxBackoff, although address has answered a request that was sent
// meanwhile. It then waits in no queue that a repetition would join: the link's would have delayed that request too, and the
// connection's would deliver other bodies.
func (t *Table) IsOvertaken(address string, transfer *Transfer) bool {
	peer, progress := t.findPeer(address), transfer.GetProgress(time.Now())
	idleTime := min(progress.IdleTime, time.Since(transfer.StartTime)-progress.QueueTime)
	if peer == nil || idleTime < planner.MaxBackoff {
		return false
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	idleStartTime := t.getTime() - idleTime
	return peer.answeredSendTime > idleStartTime && (transfer.GetSize() > 0 || peer.latestBodyTime < idleStartTime)
}
