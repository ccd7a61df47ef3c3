package wholecluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// operationTimeout ends the wait for an operation that a fault blocks. The leader continues it.
const operationTimeout = 8 * time.Second

// acknowledgement gives up the photos that cannot be read at that time, so its only further damage is to the bytes of shards.
const acknowledgement = "acknowledge"

// operation is the work during which a fault is injected.
type operation struct {
	name string
	// usesSealedVolume selects the volume whose members have the roles.
	usesSealedVolume bool
	// run must succeed if no fault is injected. roles has those of the volume at its start.
	run func(c *cluster, roles roles) error
}

var operations = append([]operation{
	{"start", false, (*cluster).restartAllServers},
	{"upload", false, func(c *cluster, _ roles) error { return c.uploadPhotos() }},
	{"delete", false, func(c *cluster, _ roles) error { return c.deletePhotos() }},
	{"seal", false, func(c *cluster, _ roles) error { return c.runOnVolume(protocol.OperationSeal, c.writableVolume) }},
	{"move", true, (*cluster).moveShard},
	{"repair", true, (*cluster).repairShard},
	{"compaction", true, func(c *cluster, _ roles) error { return c.runOnVolume(protocol.OperationCompact, c.sealedVolume) }},
	{"scrub", false, func(c *cluster, _ roles) error {
		return c.runOperation(protocol.Operation{Kind: protocol.OperationScrub, Volumes: []clustermap.VolumeID{c.writableVolume, c.sealedVolume}})
	}},
	{"salvage", true, (*cluster).salvageVolume},
	{acknowledgement, true, (*cluster).acknowledgeLoss},
}, diskOperations...)

func findOperation(name string) operation {
	return operations[slices.IndexFunc(operations, func(candidate operation) bool { return candidate.name == name })]
}

// roles lists the servers by their relation to one volume.
type roles struct {
	volume clustermap.VolumeID
	// members has the replicas first, the primary before them, and is otherwise in slot order.
	members, outsiders []*node
	replicaCount       int
}

func (r roles) getRole(server *node) string {
	switch index := slices.Index(r.members, server); {
	case index < 0:
		return "outsider"
	case index >= r.replicaCount:
		return "member"
	case index == 0:
		return "primary"
	default:
		return "secondary"
	}
}

// fetchRoles needs a cluster with full redundancy.
func (c *cluster) fetchRoles(volume clustermap.VolumeID) roles {
	var route *clustermap.Route
	c.waitUntil("the leader answers", func() (err error) {
		route, err = c.fetchPlacement(volume)
		return err
	})
	found := roles{volume: volume, outsiders: slices.Clone(c.servers), replicaCount: len(route.Placement.Replicas)}
	for _, id := range slices.Concat(route.Placement.Replicas, route.Placement.Members[:]) {
		address := route.Servers[slices.IndexFunc(route.Servers, func(listed clustermap.Server) bool { return listed.ID == id })].Address
		if index := slices.Index(listAddresses(found.outsiders), address); index >= 0 {
			found.members = append(found.members, found.outsiders[index])
			found.outsiders = slices.Delete(found.outsiders, index, index+1)
		}
	}
	return found
}

func (c *cluster) runOperation(request protocol.Operation) error {
	ctx, cancel := context.WithTimeout(c.ctx, operationTimeout)
	defer cancel()
	c.logger.Info("simulation: operation starts", "kind", request.Kind, "volumes", request.Volumes)
	_, err := leaderclient.RunOperation(ctx, c.leader, &request, nil)
	c.logger.Info("simulation: operation ends", "kind", request.Kind, "error", err)
	return err
}

func (c *cluster) runOnVolume(kind protocol.OperationKind, volume clustermap.VolumeID) error {
	return c.runOperation(protocol.Operation{Kind: kind, Volumes: []clustermap.VolumeID{volume}})
}

// restartAllServers returns once they have caught up, if no fault delays them.
func (c *cluster) restartAllServers(roles) error {
	c.restartNodes(kill, c.servers...)
	time.Sleep(time.Second)
	return nil
}

func (c *cluster) moveShard(roles roles) error {
	var target string
	c.runLocked(func() { target = roles.outsiders[0].address })
	return c.runOperation(protocol.Operation{Kind: protocol.OperationMove, Volumes: []clustermap.VolumeID{roles.volume}, Server: target})
}

// repairShard removes the shard of the last member, and waits for its replacement.
func (c *cluster) repairShard(roles roles) error {
	victim := roles.members[len(roles.members)-1]
	c.applyDamage(damage{Kind: loseFile, File: shardKind.name}, roles.volume, []*node{victim}, nil)
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if c.hasFile(victim, shardKind, roles.volume) {
			return nil
		}
	}
	return fmt.Errorf("%s has no shard after %s", victim.name, operationTimeout)
}

// salvageVolume gives a volume new members while 5 are down. Those then return with the photos that it has omitted.
func (c *cluster) salvageVolume(roles roles) error {
	const downDetectionDuration = 3500 * time.Millisecond
	absent := roles.members[clustermap.QuorumSize-clustermap.ParityShardCount-1:][:clustermap.ParityShardCount+1]
	c.runLocked(func() { c.salvagedVolume = roles.volume })
	c.addServers(len(absent))
	c.stopNodes(kill, absent...)
	time.Sleep(downDetectionDuration)
	c.recordCopies()
	err := c.runOnVolume(protocol.OperationSalvage, roles.volume)
	c.startNodes(absent...)
	time.Sleep(time.Second)
	c.checkCopies()
	if err != nil && strings.Contains(err.Error(), "the others are salvaged") {
		return nil
	}
	return err
}

// acknowledgeLoss corrupts one photo in each of 5 data shards at the same offset, and then accepts their loss.
func (c *cluster) acknowledgeLoss(roles roles) error {
	c.applyDamage(damage{flipBit, shardKind.name, "record-content", true}, roles.volume, victimSelectors["five"](roles), nil)
	_ = c.runOnVolume(protocol.OperationScrub, roles.volume) // It cannot repair the damage.
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if status, err := c.fetchStatus(); err == nil && status.VolumeCounts.Incomplete > 0 {
			break
		}
	}
	c.runLocked(func() { c.acknowledgedVolume = roles.volume })
	return c.runOperation(protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{roles.volume}, IsForced: true})
}
