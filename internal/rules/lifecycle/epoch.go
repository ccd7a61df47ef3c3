package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// orderRetryInterval is the time after which an order without a visible effect is repeated.
const orderRetryInterval = time.Second

type sentOrder struct {
	Order
	sendTime time.Time
}

// fenceProgress holds the fence responses for one incarnation and one committed placement.
type fenceProgress struct {
	incarnation uint64
	epoch       clustermap.Epoch
	// servers have persisted incarnation, and then reported a journal with nothing newer than epoch.
	servers []clustermap.ServerID
	// newest is the newest placement in any response.
	newest *clustermap.Placement
}

func getEpoch(placement *clustermap.Placement) clustermap.Epoch {
	if placement == nil {
		return clustermap.Epoch{}
	}
	return placement.Epoch
}

// selectRound discards the confirmations of any other incarnation or epoch.
func (f *fenceProgress) selectRound(incarnation uint64, epoch clustermap.Epoch) {
	if f.incarnation != incarnation || f.epoch != epoch {
		f.incarnation, f.epoch, f.servers = incarnation, epoch, nil
	}
}

// RecordFence records the response to an OrderFence, and reports whether it can change the decision. If
// response.Incarnation is above the committed one, the caller must also commit a higher incarnation.
func (p *Planner) RecordFence(order *Order, response *protocol.FenceResponse) (needsPlan bool) {
	if p.progress == nil {
		return false
	}
	fence := &p.progress.fence
	isCurrentRound := order.Incarnation == fence.incarnation && getEpoch(order.Placement) == fence.epoch
	for _, placement := range response.Placements {
		if placement.Epoch.IsAfter(getEpoch(fence.newest)) {
			fence.newest = placement
		}
		isConfirmation := response.Incarnation == order.Incarnation && !placement.Epoch.IsAfter(fence.epoch)
		if isCurrentRound && isConfirmation && !slices.Contains(fence.servers, order.Server) {
			fence.servers = append(fence.servers, order.Server)
		}
	}
	return len(fence.servers) >= clustermap.QuorumSize || getEpoch(fence.newest).IsAfter(getEpoch(order.Placement))
}

// sendOrder puts order into the decision, unless an equal one was sent within orderRetryInterval.
func (p *pass) sendOrder(order Order) { p.repeatOrder(order, orderRetryInterval) }

// repeatOrder puts order into the decision, unless an equal one was sent within interval.
func (p *pass) repeatOrder(order Order, interval time.Duration) {
	order.Volume, order.Incarnation, order.Placement = p.record.Volume, p.Incarnation, p.placement
	for _, sent := range p.sentOrders {
		isEqual := sent.Kind == order.Kind && sent.Server == order.Server && sent.Incarnation == order.Incarnation &&
			getEpoch(sent.Placement) == getEpoch(order.Placement) && sent.DiscardsOmitted == order.DiscardsOmitted &&
			sent.Replica == order.Replica && sent.UnreadableLog == order.UnreadableLog && sent.Journal == order.Journal && slices.Equal(sent.Shards, order.Shards)
		if isEqual && !p.hasReached(sent.sendTime.Add(interval)) {
			return
		}
	}
	p.sentOrders = slices.DeleteFunc(p.sentOrders, func(sent sentOrder) bool { return sent.Kind == order.Kind && sent.Server == order.Server })
	p.sentOrders = append(p.sentOrders, sentOrder{order, p.Now})
	p.decision.Orders = append(p.decision.Orders, order)
	p.wakeAt(p.Now.Add(interval))
}

func (p *pass) hasRecentOrders() bool {
	return len(p.sentOrders) > 0 && !p.hasReached(p.sentOrders[len(p.sentOrders)-1].sendTime.Add(orderRetryInterval))
}

// adoptPlacement commits a placement that a server holds and the log lacks.
func (p *pass) adoptPlacement() bool {
	epoch := getEpoch(p.placement)
	if newest := p.fence.newest; getEpoch(newest).IsAfter(epoch) {
		p.decision.IsAdopting = true
		if newest.Epoch.Incarnation >= p.Incarnation {
			p.decision.NeedsIncarnation = true
			return true
		}
		record := p.changeRecord()
		record.Placement, record.KeepsHolders = newest, false
		if p.placement == nil {
			record.ScrubTime = p.Now
		}
		p.describeChange("recover", fmt.Sprintf("adopted the %s placement of epoch %s", newest.State, newest.Epoch), "a server holds a placement that the masters lack")
		return true
	}
	newest := &emptyReport
	for _, report := range p.reports {
		if report.Epoch.IsAfter(newest.Epoch) {
			newest = report
		}
	}
	if newest.Epoch.IsAfter(epoch) {
		p.decision.IsAdopting = true
		p.requestPlacement(newest)
	}
	return p.decision.IsAdopting
}

// requestPlacement asks the server of report for its placement. A retry asks every server with that epoch.
func (p *pass) requestPlacement(report *Report) {
	isRetry := slices.ContainsFunc(p.sentOrders, func(sent sentOrder) bool {
		return sent.Kind == OrderFence && p.hasReached(sent.sendTime.Add(orderRetryInterval))
	})
	for _, other := range p.reports {
		if other == report || isRetry && other.Epoch == report.Epoch {
			p.sendOrder(Order{Kind: OrderFence, Server: other.Server})
		}
	}
}

// requestDroppedPlacements asks the members that report no journal, if they prevent a quorum. After a recovery
// of the masters, only their dropped journals may show that the volume is retired.
func (p *pass) requestDroppedPlacements() {
	hasJournal := func(holder Holder) bool { return p.getReport(holder.Server).Epoch != clustermap.Epoch{} }
	if p.hasOwnEpoch() || p.placement.State == clustermap.Retired || p.countSlots(hasJournal) >= clustermap.QuorumSize {
		return
	}
	holders := p.placement.Holders()
	if p.placement.IsFenced() {
		holders = slices.All(p.placement.Members[:])
	}
	for slot, server := range holders {
		if p.GetServer(server).IsLive && !hasJournal(Holder{server, slot}) {
			p.sendOrder(Order{Kind: OrderFence, Server: server})
		}
	}
}

// pushPlacement sends the placement to the live members, replicas and former members that lack it.
func (p *pass) pushPlacement() {
	pushIfMissing := func(server clustermap.ServerID) {
		if acceptsRollback := p.acceptsRollbackOf(server); (acceptsRollback || p.getReport(server).Epoch != p.placement.Epoch) && p.GetServer(server).IsLive {
			p.sendOrder(Order{Kind: OrderPush, Server: server, AcceptsRollback: acceptsRollback})
		}
	}
	for _, server := range p.placement.Holders() {
		pushIfMissing(server)
	}
	for _, server := range p.placement.Replicas {
		pushIfMissing(server)
	}
	for _, report := range p.reports {
		if report.Epoch != p.placement.Epoch && report.Epoch != (clustermap.Epoch{}) && !p.placement.HasMember(report.Server) {
			p.sendOrder(Order{Kind: OrderPush, Server: report.Server})
		}
	}
}

// requireSyncQuorum reports whether a quorum of slots has completed a full sync under the current epoch.
func (p *pass) requireSyncQuorum() bool {
	syncedCount := p.countSlots(p.hasSynced)
	if syncedCount < clustermap.QuorumSize {
		p.waitFor("%d members report a full sync under the current epoch, expected %d", syncedCount, clustermap.QuorumSize)
	}
	return syncedCount >= clustermap.QuorumSize
}

// hasOwnEpoch reports whether the current epoch is of this incarnation.
func (p *pass) hasOwnEpoch() bool { return p.placement.Epoch.Incarnation == p.Incarnation }

// requireFence reports whether no master of an earlier incarnation can have a quorum for a newer placement.
func (p *pass) requireFence() bool {
	if p.hasOwnEpoch() {
		return true
	}
	p.fence.selectRound(p.Incarnation, p.placement.Epoch)
	isFenced := func(holder Holder) bool { return slices.Contains(p.fence.servers, holder.Server) }
	if p.countSlots(isFenced) >= clustermap.QuorumSize {
		return true
	}
	for slot, server := range p.placement.Holders() {
		if !isFenced(Holder{server, slot}) && p.GetServer(server).IsLive {
			p.sendOrder(Order{Kind: OrderFence, Server: server})
		}
	}
	p.waitFor("%d members are fenced, expected %d", len(p.fence.servers), clustermap.QuorumSize)
	return false
}

// requireOwnEpoch reports whether a quorum has completed a full sync under an epoch of this incarnation, and issues
// one if needed. Every higher epoch then descends from it. An epoch of an earlier incarnation gives no such
// guarantee: other masters may have replaced it, and may still drop files under it.
func (p *pass) requireOwnEpoch() bool {
	if !p.hasOwnEpoch() {
		p.issueEpoch()
		return false
	}
	return p.requireSyncQuorum()
}

// issueEpoch returns the placement of the next epoch for the caller to edit, or nil if it must wait.
func (p *pass) issueEpoch() *clustermap.Placement {
	if !p.requireFence() || !p.requireSyncQuorum() || !p.requireEpochAdmission() {
		return nil
	}
	return p.advanceEpoch()
}

// advanceEpoch is issueEpoch without its conditions.
func (p *pass) advanceEpoch() *clustermap.Placement {
	next := *p.placement
	next.Epoch = clustermap.Epoch{Incarnation: p.Incarnation, Counter: next.Epoch.Counter + 1}
	record := p.changeRecord()
	record.Placement, record.KeepsHolders, p.epochTime = &next, p.placement.MoveTarget == 0, p.Now
	return &next
}
