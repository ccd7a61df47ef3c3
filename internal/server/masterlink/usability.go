package masterlink

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// leaderTimeout is the time without a response after which a server judges its usability by its peers alone.
	leaderTimeout = 3 * protocol.HeartbeatInterval
	// firstResponseTimeout replaces it for the first heartbeat, which is small, so that a start without masters stays quick.
	firstResponseTimeout = 500 * time.Millisecond
	// contactTimeout is the time for which a verdict or a peer's reply counts without a leader.
	contactTimeout = 15 * time.Second
	// contactRenewalAge is the age of the last contact from which the server calls peers.
	contactRenewalAge = contactTimeout / 3
	// peerSampleSize is the number of peers that are called at once.
	peerSampleSize = 3
)

// usability decides whether one boot of a server can work with the others. The leader's verdict takes up to 25 s, so
// a new boot must first show a connection in each direction. Without a leader, the reply of a peer suffices.
type usability struct {
	mutex   sync.Mutex
	verdict protocol.UsabilityVerdict
	// responseTime is that of the last response, or precedes the first heartbeat. It is zero until that is sent.
	responseTime time.Time
	// hasHeartbeatFailed describes the last heartbeat.
	hasHeartbeatFailed bool
	// isAccepted, hasReachedPeer and hasRunAlone are never cleared, because a new leader has no probe results yet.
	isAccepted, hasReachedPeer, hasRunAlone bool
	// contactTime is that of the last reply of a peer, or of the last response to a server with both connections.
	contactTime time.Time
	// probeDeadline ends the time in which a boot that has answered as ready without a leader stays so before a new leader has probed it.
	probeDeadline time.Time
}

func (u *usability) recordStart(now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.responseTime = now.Add(firstResponseTimeout - leaderTimeout)
}

// recordHeartbeat takes a nil response for a failure. It reports whether the server waits only for a probe of a peer.
func (u *usability) recordHeartbeat(request *protocol.HeartbeatRequest, response *protocol.HeartbeatResponse, now time.Time) (awaitsProbe bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.hasHeartbeatFailed = response == nil; response == nil {
		return false
	}
	if u.responseTime = now; !response.NeedsInventory && !request.HasMorePages() {
		u.verdict = response.Usability
		u.isAccepted = u.isAccepted || !u.verdict.AwaitsProbe
		u.hasRunAlone = u.hasRunAlone || u.verdict.HasNoPeer
	}
	if u.hasConnections() {
		u.contactTime = now
	}
	return !u.isAccepted && !u.verdict.IsUnusable
}

func (u *usability) hasConnections() bool { return u.isAccepted && (u.hasReachedPeer || u.hasRunAlone) }

func (u *usability) recordPeerReply(now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasReachedPeer, u.contactTime = true, now
}

func (u *usability) needsPeerReply(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return now.Sub(u.contactTime) > contactRenewalAge
}

func (u *usability) isUsable(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch responseAge := now.Sub(u.responseTime); {
	case u.responseTime.IsZero() || u.verdict.IsUnusable && responseAge < contactTimeout:
		return false
	case !u.hasHeartbeatFailed && responseAge < leaderTimeout:
		return u.hasConnections() || now.Before(u.probeDeadline)
	}
	hasContact := now.Sub(u.contactTime) < contactTimeout
	if hasContact {
		u.probeDeadline = now.Add(contactTimeout)
	}
	return hasContact
}

// IsUsable reports whether the server has shown that it can work with the others, and no leader has found a fault since.
func (r *Reporter) IsUsable() bool { return r.usability.isUsable(time.Now()) }

// contactPeers calls random peers whenever the last contact is old, until ctx ends.
func (u *usability) contactPeers(ctx context.Context, n *node.Node) {
	for interval := joinInterval; ctx.Err() == nil; wait.Sleep(ctx, interval) {
		if !u.needsPeerReply(time.Now()) {
			interval = protocol.HeartbeatInterval
		} else if peers := listPeers(n); len(peers) > 0 {
			if interval = min(interval*5/4, protocol.HeartbeatInterval); callAnyPeer(ctx, n.Client, peers) {
				u.recordPeerReply(time.Now())
			}
		}
	}
}

// callAnyPeer reports whether one of a sample of peers answers. It reorders peers.
func callAnyPeer(ctx context.Context, client *transport.Client, peers []transport.Peer) bool {
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	for reply := range parallel.Stream(peers[:min(len(peers), peerSampleSize)], func(peer transport.Peer) (*clustermap.BootID, error) {
		return protocol.GetBootID.CallWithTimeout(ctx, linkProbeTimeout, client, peer, &protocol.Empty{})
	}) {
		if reply.Err == nil {
			return true
		}
	}
	return false
}
