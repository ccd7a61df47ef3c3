package mirrorsync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const progressInterval, progressTimeout = 500 * time.Millisecond, time.Second

// GetStatus returns the lag in both directions. It is unknown while the sites are not attached.
func (c *Coordinator) GetStatus() *protocol.MirrorStatus {
	attachment := c.State.GetAttachment()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if attachment != c.attachment || !attachment.IsAttached() {
		return &protocol.MirrorStatus{}
	}
	status := &protocol.MirrorStatus{Inbound: c.inbound, Outbound: c.outbound}
	status.Inbound.LagSeconds = time.Since(c.coveredTime).Seconds()
	if status.Outbound.LagSeconds += time.Since(c.pollTime).Seconds(); c.failure != nil {
		status.Inbound.Failure = c.failure.Error()
	}
	if age := time.Since(c.pollTime); age > maxFollowerLag {
		status.Outbound.Failure = fmt.Sprintf("the last report of the peer site is %.0f s old", age.Seconds())
	}
	return status
}

func (c *Coordinator) addToStatus(id clustermap.VolumeID, entry *volume, next *plan) {
	if !next.isPending && !entry.isFollowed() {
		entry.coveredTime, entry.isCovered = c.pollTime, true
	}
	isOldest := entry.coveredTime.Before(c.coveredTime)
	if isOldest {
		c.coveredTime = entry.coveredTime
	}
	if entry.isCovered = entry.isCovered && !next.isUncovered; !entry.isCovered {
		c.inbound.UncoveredVolumeCount++
	}
	if !entry.isCovered || isOldest && c.inbound.UncoveredVolumeCount == 0 {
		c.inbound.OldestVolume = id
	}
	if next.isPending {
		c.inbound.PendingVolumeCount++
	}
	if next.hasDifferingJournal {
		c.inbound.DifferingJournalCount++
	}
	c.inbound.UnmirroredBytes += next.unmirroredBytes
	c.inbound.Failure = cmp.Or(c.inbound.Failure, next.failure)
	c.inbound.StalledServer = cmp.Or(c.inbound.StalledServer, next.stalledServer)
}

// collectProgress asks the replicas of the writable mirrors, until ctx ends. The lag of a mirror without a follower grows.
func (c *Coordinator) collectProgress(ctx context.Context) {
	for wait.Sleep(ctx, progressInterval) {
		startTime := time.Now()
		for reply := range parallel.Stream(c.listReplicas(), func(id clustermap.ServerID) (*[]protocol.MirrorProgress, error) {
			server, _ := c.State.Map.GetServer(id)
			return protocol.ListMirrorProgress.CallWithTimeout(ctx, progressTimeout, c.Client, transport.NewPeer(server), &protocol.Empty{})
		}) {
			if reply.Err == nil {
				server, _ := c.State.Map.GetServer(reply.Item)
				c.recordProgress(server.Address, *reply.Value, startTime)
			}
		}
	}
}

func (c *Coordinator) listReplicas() []clustermap.ServerID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replicas := map[clustermap.ServerID]bool{}
	for id, entry := range c.unsettled {
		if entry.isFollowed() {
			if placement := c.State.GetRecord(id).Placement; placement.IsWritableMirror() {
				for _, replica := range placement.Replicas {
					replicas[replica] = true
				}
			}
		}
	}
	return slices.Collect(maps.Keys(replicas))
}

func (c *Coordinator) recordProgress(address string, mirrors []protocol.MirrorProgress, requestTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, progress := range mirrors {
		if progress.Failure != "" {
			progress.Failure = fmt.Sprintf("server %s: %s", address, progress.Failure)
		}
		if entry := c.volumes[progress.Volume]; entry != nil && progress.IsStalled {
			entry.stall = stall{address, progress, requestTime}
		} else if entry != nil {
			coveredTime := requestTime.Add(-progress.Lag)
			if entry.progress = progress; progress.IsKnown && (!entry.isCovered || coveredTime.After(entry.coveredTime)) {
				entry.coveredTime, entry.isCovered = coveredTime, true
			}
		}
	}
}
