package permit

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Holder holds the permits of one server process. They are never persisted, because no clock measures the time
// between two boots. The zero value holds none. It is safe for concurrent use.
type Holder struct {
	current atomic.Pointer[heldPermits]
}

type heldPermits struct {
	protocol.UploadPermits
	sendTime time.Time
}

// ReplacePermits stores the permits in the response to a heartbeat that was sent at sendTime. The server must have
// one heartbeat in flight at most, so that a late response cannot undo a revocation that it has confirmed.
func (h *Holder) ReplacePermits(permits protocol.UploadPermits, sendTime time.Time) {
	h.current.Store(&heldPermits{permits, sendTime})
}

// HasPermit reports whether the server may acknowledge an upload to volume.
func (h *Holder) HasPermit(volume clustermap.VolumeID, now time.Time) bool {
	held := h.current.Load()
	return held != nil && held.isValid(volume, now)
}

// GetToken returns protocol.HeartbeatRequest.PermitToken. It is 0 after an expiry, which makes the leader renew at once.
func (h *Holder) GetToken(now time.Time) uint64 {
	held := h.current.Load()
	if held == nil {
		return 0
	}
	for volume := range held.Durations {
		if !held.isValid(volume, now) {
			return 0
		}
	}
	return held.Token
}

// isValid checks both clocks: the monotonic one stops while the host is suspended, and the wall clock can be set back.
func (p *heldPermits) isValid(volume clustermap.VolumeID, now time.Time) bool {
	duration, found := p.Durations[volume]
	return found && max(now.Sub(p.sendTime), now.Round(0).Sub(p.sendTime)) < duration
}
