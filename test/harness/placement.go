package harness

import (
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// Locate returns the current placement of a photo. It leaves the cache of c.Client as it is.
func (c *Cluster) Locate(photo *Photo) *client.Placement {
	c.T.Helper()
	placement, err := c.NewClient(c.Endpoints()...).Locate(c.T.Context(), photo.ID)
	require.NoError(c.T, err)
	return placement
}

// ListMembers returns the 14 members of a photo's volume, the owner of its shard first.
func (c *Cluster) ListMembers(photo *Photo) []*localcluster.Node {
	c.T.Helper()
	placement := c.Locate(photo)
	var members []*localcluster.Node
	for _, member := range placement.Members {
		members = append(members, c.FindServer(member.Server))
	}
	return slices.Concat(members[placement.ShardIndex:], members[:placement.ShardIndex])
}

// HasAllReplicas reports whether servers hold all replicas of one of the unsealed photos.
func (c *Cluster) HasAllReplicas(photos []*Photo, servers ...*localcluster.Node) bool {
	c.T.Helper()
	isElsewhere := func(address string) bool {
		return !slices.ContainsFunc(servers, func(server *localcluster.Node) bool { return server.Address == address })
	}
	return slices.ContainsFunc(photos, func(photo *Photo) bool { return !slices.ContainsFunc(c.Locate(photo).Replicas, isElsewhere) })
}

// ListServersExcept returns the servers that are not in excluded.
func (c *Cluster) ListServersExcept(excluded ...*localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Servers()), func(node *localcluster.Node) bool { return slices.Contains(excluded, node) })
}

// MoveShard moves a shard of a photo's volume and waits until its source is dropped.
func (c *Cluster) MoveShard(photo *Photo, shardIndex int, target *localcluster.Node) {
	c.T.Helper()
	c.RunCommand("move", c.Locate(photo).Volume, strconv.Itoa(shardIndex), "--to", target.ID, "--wait")
}

// SealAll seals every volume and waits until the replicas are dropped.
func (c *Cluster) SealAll() {
	c.T.Helper()
	c.RunCommand("seal", "--all", "--wait")
}
