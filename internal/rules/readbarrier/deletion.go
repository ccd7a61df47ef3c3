package readbarrier

import (
	"maps"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// QuorumTimeout is the time after which a delete that no quorum has confirmed fails. Its caller knows within 5 seconds.
	QuorumTimeout = 4900 * time.Millisecond
	// RoundTimeout bounds one call of a round. A slower write continues, and the next call joins it.
	RoundTimeout  = 2 * time.Second
	roundInterval = 250 * time.Millisecond
)

// Outcome is the state of a delete.
type Outcome uint8

const (
	// InProgress means that the delete needs more replies.
	InProgress Outcome = iota
	// Confirmed acknowledges a delete, because a valid second round has finished.
	Confirmed
	// TimedOut fails a delete. It may still take effect.
	TimedOut
)

// Deletion is the coordinator of one batch of deletes.
//
// Every round sends the same request to all members. A round is a valid second round once a quorum
// has confirmed both before its start and in reply to it, under one epoch and unchanged boot IDs.
// A process does not count if any member knows a later boot of its server.
type Deletion struct {
	placement *clustermap.Placement
	deadline  Instant
	// confirmed holds the latest confirmation of each member under placement.
	confirmed     confirmations
	nextRoundTime Instant
	// latestVersions holds the highest version of each holder in any confirmation.
	latestVersions map[clustermap.ServerID]uint64
	// hasQuorum is set by the first valid second round.
	hasQuorum bool
}

// Round is one request to every holder of Placement.
type Round struct {
	Placement *clustermap.Placement
	// IsRepeat is set if the round started only because roundInterval had passed.
	IsRepeat bool

	startTime Instant
	// earlier holds the confirmations received before startTime.
	earlier confirmations
	// repeated holds those of earlier that the reply to this round has repeated.
	repeated confirmations
}

type confirmation struct {
	bootID clustermap.BootID
	// version is zero if the response has no versions.
	version uint64
}

type confirmations map[clustermap.ServerID]confirmation

// Step is what the caller of TakeNextStep does next.
type Step struct {
	Outcome Outcome
	// Round, if set, must be sent.
	Round *Round
	// WakeTime is the time of the next TakeNextStep, unless a reply arrives first.
	WakeTime Instant
}

// NewDeletion starts a delete under a committed placement.
func NewDeletion(placement *clustermap.Placement, now Instant) *Deletion {
	return &Deletion{placement: placement, deadline: now + QuorumTimeout, confirmed: confirmations{}, latestVersions: map[clustermap.ServerID]uint64{}}
}

// TakeNextStep returns the next step. The caller calls it at the start, after each reply and at Step.WakeTime.
func (d *Deletion) TakeNextStep(now Instant) Step {
	switch {
	case d.hasQuorum && d.placement.NeedsTombstones:
		// Members of the previous epoch may still serve the photo.
		return Step{Outcome: TimedOut}
	case d.hasQuorum:
		return Step{Outcome: Confirmed}
	case now >= d.deadline:
		return Step{Outcome: TimedOut}
	}
	var round *Round
	if now >= d.nextRoundTime {
		round = &Round{Placement: d.placement, IsRepeat: d.nextRoundTime != 0, startTime: now, earlier: maps.Clone(d.confirmed), repeated: confirmations{}}
		d.nextRoundTime = now + roundInterval
	}
	return Step{Round: round, WakeTime: min(d.nextRoundTime, d.deadline)}
}

// HasQuorum reports whether a valid second round has finished, so that the tombstones are durable.
func (d *Deletion) HasQuorum() bool { return d.hasQuorum }

// HandleReply records the reply of a holder of round.Placement.
func (d *Deletion) HandleReply(round *Round, server clustermap.ServerID, response *protocol.TombstoneResponse) {
	if route := response.Route; route != nil && !d.hasQuorum && route.Placement.Epoch.IsAfter(d.placement.Epoch) {
		d.placement, d.confirmed, d.nextRoundTime = route.Placement, confirmations{}, 0
	}
	if round.Placement != d.placement || response.Epoch != d.placement.Epoch {
		return
	}
	received := confirmation{response.BootID, d.mergeVersions(server, response.Versions)}
	hadQuorum := d.isQuorum(d.confirmed)
	d.confirmed[server] = received
	if !hadQuorum && d.isQuorum(d.confirmed) {
		d.nextRoundTime = 0
	}

	if earlier, found := round.earlier[server]; found && earlier.bootID == response.BootID {
		round.repeated[server] = received
	}
	d.hasQuorum = d.hasQuorum || d.isQuorum(round.repeated)
}

// mergeVersions takes the Versions of a confirmation by server, and returns the element of that server.
func (d *Deletion) mergeVersions(server clustermap.ServerID, versions []uint64) (ownVersion uint64) {
	for _, id := range d.placement.Holders() {
		if len(versions) == 0 {
			break
		}
		if id == server {
			ownVersion = versions[0]
		}
		d.latestVersions[id], versions = max(d.latestVersions[id], versions[0]), versions[1:]
	}
	return ownVersion
}

func (d *Deletion) isQuorum(c confirmations) bool {
	return len(c) >= clustermap.QuorumSize && d.placement.SelectSlots(func(_ int, server clustermap.ServerID) bool {
		received, found := c[server]
		isSuperseded := received.version != 0 && received.version < d.latestVersions[server]
		return found && !isSuperseded
	}).IsQuorum()
}
