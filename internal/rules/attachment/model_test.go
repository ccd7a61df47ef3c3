package attachment

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// The model has two sites with a copy each of one volume, which holds one photo. A copy's placement and journal stand for those
// of a quorum. Any step may be delayed for ever, which covers partitions. The search visits every reachable state.

const (
	maxAttachment = 5
	stopped       = -1
)

type plantedBug string

const (
	noBug                plantedBug = ""
	skipsConfirmation    plantedBug = "a restarted process serves without a confirmation"
	keepsConfirmation    plantedBug = "a process stores its confirmation on disk"
	acceptsAnyAttachment plantedBug = "any attached number of the peer confirms"
	servesBeforeMerge    plantedBug = "a returning copy serves before its merge"
	mergesFromOldEpoch   plantedBug = "the source of a merge may still acknowledge deletes alone"
	skipsForwarding      plantedBug = "a delete is acknowledged without the peer"
	decidesBeforeQuorum  plantedBug = "the placement at the start of a delete decides on forwarding"
	keepsDetachedMerge   plantedBug = "a copy that was stopped before its merge still counts as the detached one"
	detachesBeforeMerge  plantedBug = "a detach is accepted before the merge"
	answersFromBackup    plantedBug = "masters on a backup answer before they know the placements"
)

type number int8

type numbers struct{ attachment, merged number }

func (n numbers) getPlacement() *clustermap.Placement {
	return &clustermap.Placement{Attachment: clustermap.Attachment(n.attachment), MergedAttachment: clustermap.Attachment(n.merged)}
}

type modelSite struct {
	announced number
	// lastDetach is a history variable, which no rule reads.
	lastDetach number
	numbers
	hasTombstone bool
	// hasMerged is set once a merge job has succeeded under the current epoch.
	hasMerged bool
	// known is the peer's number in a process, or stopped. A process that learns it from another counts as the same one.
	// stored is what keepsConfirmation would load.
	known, stored number
}

type deletePhase int8

const (
	deleteIdle deletePhase = iota
	deleteStarted
	deleteForwarding
)

type modelState struct {
	sites [2]modelSite
	// There is one delete. A failed one only adds tombstones.
	deletePhase      deletePhase
	deleteSite       int8
	deleteAttachment number
	isAcknowledged   bool
	// isPromised is set by a completed attach, and cleared by a wrong detach.
	isPromised bool
}

type model struct {
	bug plantedBug
	// parents maps each visited state to the step that has first reached it.
	parents map[modelState]transition
	queue   []modelState
}

type transition struct {
	from modelState
	name string
	site int8
}

func (s *modelSite) isRunning() bool { return s.known != stopped }

func (m *model) allowsReads(placement numbers, known number) bool {
	switch {
	case m.bug == skipsConfirmation && known == 0, m.bug == acceptsAnyAttachment && known%2 == 1:
		known = placement.attachment
	case m.bug == servesBeforeMerge:
		placement.merged = placement.attachment
	}
	return AllowsReads(placement.getPlacement(), clustermap.Attachment(known))
}

// isViolated reports whether a read that starts in state can return the photo although the promise holds.
func (m *model) isViolated(state modelState) bool {
	if !state.isAcknowledged || !state.isPromised {
		return false
	}
	return slices.ContainsFunc(state.sites[:], func(site modelSite) bool {
		return site.isRunning() && !site.hasTombstone && m.allowsReads(site.numbers, site.known)
	})
}

func (m *model) expandState(state modelState) {
	for index := range int8(2) {
		step := func(name string, change func(next *modelState, own, peer *modelSite)) {
			next := state
			change(&next, &next.sites[index], &next.sites[1-index])
			a, b := &next.sites[0], &next.sites[1]
			next.isPromised = next.isPromised || a.announced%2 == 1 && a.announced == b.announced && a.merged == a.announced && b.merged == a.announced
			if site := &next.sites[index]; site.isRunning() && site.known < site.attachment {
				site.known = 0 // It can never match again.
			}
			if _, isVisited := m.parents[next]; !isVisited && max(a.announced, b.announced) <= maxAttachment {
				m.parents[next], m.queue = transition{state, name, index}, append(m.queue, next)
			}
		}
		own, peer := state.sites[index], state.sites[1-index]
		m.expandLeader(own, peer, step)
		m.expandProcesses(own, step)
		m.expandDelete(state, index, step)
	}
}

type stepFunc = func(name string, change func(next *modelState, own, peer *modelSite))

func (m *model) expandLeader(own, peer modelSite, step stepFunc) {
	announced, peerAnnounced := clustermap.Attachment(own.announced), clustermap.Attachment(peer.announced)
	step("attach", func(_ *modelState, own, _ *modelSite) { own.announced = number(GetNext(announced, peerAnnounced)) })
	if ShouldFollow(announced, peerAnnounced) {
		step("follow", func(_ *modelState, own, peer *modelSite) { own.announced = peer.announced })
	}
	if announced.IsAttached() && (m.bug == detachesBeforeMerge || !MayLackDeletes(own.getPlacement(), announced)) {
		step("detach", func(next *modelState, own, peer *modelSite) {
			// The operator promises that the peer is stopped, and has not detached unknown to this site.
			if peer.isRunning() || peer.lastDetach > own.announced {
				next.isPromised = false
			}
			own.announced = number(GetDetached(announced))
			own.lastDetach = own.announced
		})
	}
	step("recover the masters from a backup", func(_ *modelState, own, _ *modelSite) {
		if own.attachment >= own.lastDetach {
			own.announced = own.attachment
		}
	})
	// The issued number is the announced one, or still that of the last detach.
	for _, issued := range []number{own.lastDetach, own.announced} {
		if issued <= own.attachment {
			continue
		}
		step("epoch", func(_ *modelState, own, _ *modelSite) {
			next := own.getPlacement()
			if Apply(next, clustermap.Attachment(issued)); m.bug == keepsDetachedMerge && issued%2 == 1 {
				next.MergedAttachment = clustermap.Attachment(own.merged)
			}
			own.numbers, own.hasMerged = numbers{number(next.Attachment), number(next.MergedAttachment)}, false
		})
	}
	if !NeedsMerge(own.getPlacement()) {
		return
	}
	if peer.isRunning() && (peer.attachment == own.attachment || m.bug == mergesFromOldEpoch) {
		step("merge job", func(_ *modelState, own, peer *modelSite) {
			own.hasTombstone, own.hasMerged = own.hasTombstone || peer.hasTombstone, true
		})
	}
	if own.hasMerged {
		step("merged epoch", func(_ *modelState, own, _ *modelSite) { own.merged, own.hasMerged = own.attachment, false })
	}
}

func (m *model) expandProcesses(own modelSite, step stepFunc) {
	if !own.isRunning() {
		step("start", func(_ *modelState, own, _ *modelSite) { own.known = own.stored })
		return
	}
	step("stop", func(_ *modelState, own, _ *modelSite) {
		if m.bug == keepsConfirmation {
			own.stored = own.known
		}
		own.known = stopped
	})
	step("poll the peer's leader", func(_ *modelState, own, peer *modelSite) {
		// A detached number only stops reads, so the worst case is that the process misses it.
		if peer.announced%2 == 1 {
			own.known = max(own.known, peer.announced)
		}
	})
	if m.bug == answersFromBackup {
		step("poll masters on a backup", func(_ *modelState, own, _ *modelSite) { own.known = max(own.known, 1) })
	}
}

func (m *model) expandDelete(state modelState, index int8, step stepFunc) {
	own := state.sites[index]
	finish := func(next *modelState) {
		next.deletePhase, next.deleteSite, next.deleteAttachment, next.isAcknowledged = deleteIdle, 0, 0, true
	}
	switch {
	case state.isAcknowledged || !own.isRunning():
	case state.deletePhase == deleteIdle && m.bug == decidesBeforeQuorum:
		step("start a delete", func(next *modelState, own, _ *modelSite) {
			next.deletePhase, next.deleteSite, next.deleteAttachment = deleteStarted, index, own.attachment
		})
	case state.deletePhase != deleteIdle && state.deleteSite != index:
	case state.deletePhase != deleteForwarding:
		step("reach the local quorum", func(next *modelState, own, _ *modelSite) {
			if own.hasTombstone, next.deletePhase, next.deleteSite = true, deleteForwarding, index; m.bug != decidesBeforeQuorum {
				next.deleteAttachment = own.attachment
			}
		})
	default:
		if placement := (numbers{attachment: state.deleteAttachment}).getPlacement(); !placement.Attachment.IsAttached() || m.bug == skipsForwarding {
			step("acknowledge alone", func(next *modelState, _, _ *modelSite) { finish(next) })
		} else if state.sites[1-index].isRunning() && IsConfirmed(placement, clustermap.Attachment(own.known)) {
			step("forward and acknowledge", func(next *modelState, _, peer *modelSite) {
				peer.hasTombstone = true
				finish(next)
			})
		}
	}
}

// findViolation returns the shortest schedule that returns a deleted photo, or "".
func (m *model) findViolation() string {
	m.parents, m.queue = map[modelState]transition{{}: {}}, []modelState{{}}
	for len(m.queue) > 0 {
		state := m.queue[0]
		if m.queue = m.queue[1:]; !m.isViolated(state) {
			m.expandState(state)
			continue
		}
		var steps []string
		for ; state != (modelState{}); state = m.parents[state].from {
			steps = append(steps, fmt.Sprintf("%c: %s", 'A'+m.parents[state].site, m.parents[state].name))
		}
		slices.Reverse(steps)
		return strings.Join(steps, "\n")
	}
	return ""
}

func TestModelReturnsNoDeletedPhoto(t *testing.T) {
	t.Parallel()
	m := &model{}
	require.Empty(t, m.findViolation())
	t.Logf("%d states", len(m.parents))

	// From any state, an attach with both sites running must complete.
	for state := range m.parents {
		a, b := state.sites[0], state.sites[1]
		next := GetNext(clustermap.Attachment(a.announced), clustermap.Attachment(b.announced))
		require.True(t, clustermap.Attachment(b.announced) == next || ShouldFollow(clustermap.Attachment(b.announced), next), state)
		require.LessOrEqual(t, clustermap.Attachment(max(a.attachment, b.attachment)), next, state)
	}
}

func TestModelFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, bug := range []plantedBug{
		skipsConfirmation, keepsConfirmation, acceptsAnyAttachment, servesBeforeMerge, mergesFromOldEpoch, skipsForwarding,
		decidesBeforeQuorum, keepsDetachedMerge, detachesBeforeMerge, answersFromBackup,
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			schedule := (&model{bug: bug}).findViolation()
			require.NotEmpty(t, schedule)
			t.Logf("%d steps", strings.Count(schedule, "\n")+1)
		})
	}
}
