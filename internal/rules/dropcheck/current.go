package dropcheck

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// CheckCurrent is the last step before the erasure. It refuses a verdict that the local state has outdated.
// placement is that of the journal, or nil, and logNeedleCount is the length of Server.ListLogNeedles.
func (d *Verdict) CheckCurrent(self clustermap.ServerID, placement *clustermap.Placement, report protocol.VolumeReport, logNeedleCount int) error {
	order := &d.Approved
	if placement != nil && placement.Epoch == order.Route.Placement.Epoch && !IsSamePlacement(placement, order.Route.Placement) {
		return errcode.Conflict.Errorf("server %s has another placement of volume %s than the drop order, at epoch %s", self, report.Volume, placement.Epoch)
	}
	if (order.Replica || order.UnreadableLog) && logNeedleCount != d.LogNeedleCount {
		return errcode.Conflict.Errorf("log of volume %s has %d needles, and %d were verified", report.Volume, logNeedleCount, d.LogNeedleCount)
	}
	for _, shard := range d.relocated {
		if !report.HasRelocatedCopy(shard) {
			return errcode.Conflict.Errorf("%s of volume %s no longer has a verified copy on server %s", describeShard(shard), report.Volume, self)
		}
	}
	return lifecycle.CheckDropOrder(self, order, report)
}
