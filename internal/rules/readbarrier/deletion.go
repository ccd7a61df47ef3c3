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
type Deletion struct {
	placement *clustermap.Placement
	deadline  Instant
	// bootIDs holds the latest confirmation of each member under placement.
	bootIDs       confirmations
	nextRoundTime Instant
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
	earlier       confirmations
	repeatedSlots clustermap.SlotSet
}

type confirmations map[clustermap.ServerID]clustermap.BootID

// Step is what the caller of Advance does next.
type Step struct {
	Outcome Outcome
	// Round, if set, must be sent.
	Round *Round
	// WakeTime is the time of the next Advance, unless a reply arrives first.
	WakeTime Instant
}

// NewDeletion starts a delete under a committed placement.
func NewDeletion(placement *clustermap.Placement, now Instant) *Deletion {
	return &Deletion{placement: placement, deadline: now + QuorumTimeout, bootIDs: confirmations{}}
}

// Advance returns the next step. The caller calls it at the start, after each reply and at Step.WakeTime.
func (d *Deletion) Advance(now Instant) Step {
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
		round = &Round{Placement: d.placement, IsRepeat: d.nextRoundTime != 0, startTime: now, earlier: maps.Clone(d.bootIDs)}
		d.nextRoundTime = now + roundInterval
	}
	return Step{Round: round, WakeTime: min(d.nextRoundTime, d.deadline)}
}

// HasQuorum reports whether a valid second round has finished, so that the tombstones are durable.
func (d *Deletion) HasQuorum() bool { return d.hasQuorum }

// HandleReply records the reply of a holder of round.Placement.
func (d *Deletion) HandleReply(round *Round, server clustermap.ServerID, response *protocol.TombstoneResponse) {
	if route := response.Route; route != nil && !d.hasQuorum && route.Placement.Epoch.IsAfter(d.placement.Epoch) {
		d.placement, d.bootIDs, d.nextRoundTime = route.Placement, confirmations{}, 0
	}
	if round.Placement != d.placement || response.Epoch != d.placement.Epoch {
		return
	}
	hadQuorum := d.bootIDs.hasQuorum(d.placement)
	d.bootIDs[server] = response.BootID
	if !hadQuorum && d.bootIDs.hasQuorum(d.placement) {
		d.nextRoundTime = 0
	}

	if bootID, found := round.earlier[server]; found && bootID == response.BootID {
		slot, _ := d.placement.FindSlot(server)
		round.repeatedSlots.AddSlot(slot)
	}
	d.hasQuorum = d.hasQuorum || round.repeatedSlots.IsQuorum()
}

func (c confirmations) hasQuorum(placement *clustermap.Placement) bool {
	return placement.SelectSlots(func(_ int, server clustermap.ServerID) bool {
		_, found := c[server]
		return found
	}).IsQuorum()
}
