package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// CheckFence refuses an order of a lower incarnation than the fence that server self has persisted.
func CheckFence(self clustermap.ServerID, order *protocol.Order, fence uint64) error {
	if order.Incarnation < fence {
		return errcode.Conflict.Errorf("order has incarnation %d, but server %s is fenced at %d", order.Incarnation, self, fence)
	}
	return nil
}

// CheckDropOrder refuses an order that is outdated, or that removes a file which its own placement needs.
func CheckDropOrder(self clustermap.ServerID, order *protocol.DropOrder, report protocol.VolumeReport) error {
	placement := order.Route.Placement
	slot, isMember := placement.FindSlot(self)
	dropsNeededShard, keepsNeededShard := false, false
	for _, shard := range report.Shards {
		if isMember && shard.ShardIndex == slot && shard.Generation == placement.Generation && !shard.IsCorrupt {
			isDropped := slices.Contains(order.Shards, shard.ShardCopy)
			dropsNeededShard, keepsNeededShard = dropsNeededShard || isDropped, keepsNeededShard || !isDropped
		}
	}
	var neededFile string
	switch {
	case report.Epoch.IsAfter(placement.Epoch):
		return errcode.Conflict.Errorf("drop order for volume %s has epoch %s, but the server has %s", placement.Volume, placement.Epoch, report.Epoch)
	case dropsNeededShard && !keepsNeededShard:
		neededFile = "shard"
	case (order.Replica || order.UnreadableLog) && (placement.State < clustermap.Sealed || placement.HasReplica(self)):
		neededFile = "log"
	case order.Journal && isMember:
		neededFile = "journal"
	default:
		return nil
	}
	return errcode.Conflict.Errorf("volume %s still needs the %s on server %s under epoch %s", placement.Volume, neededFile, self, placement.Epoch)
}
