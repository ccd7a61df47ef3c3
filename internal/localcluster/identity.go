package localcluster

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// ID returns the cluster ID.
func (c *Cluster) ID() clustermap.ClusterID { return c.id }

// prepareMasters takes the cluster ID from the directories, or initializes a new cluster. It declares a recovery unless
// a majority of the masters can elect a leader on their current addresses. No node may be running.
func (c *Cluster) prepareMasters(ctx context.Context) (err error) {
	masters, logger := c.Masters(), slog.Default()
	var newest master.DirectorySummary
	addresses, recovered, voterCount := slices.Sorted(slices.Values(listAddresses(masters))), masters[0], 0
	for _, node := range masters {
		summary, err := master.InspectDirectory(node.Directory, c.id, logger)
		if err != nil {
			return err
		}
		if c.id = cmp.Or(c.id, summary.Cluster); slices.Equal(summary.MasterSet.Addresses, addresses) {
			voterCount++
		}
		if summary.LastIndex > newest.LastIndex {
			newest, recovered = summary, node
		}
	}
	for _, node := range c.Servers() {
		cluster, _ := datadir.ReadClusterID(node.Directory) // The server reports a directory that it cannot use.
		c.id = cmp.Or(c.id, cluster)
	}
	switch {
	case c.id == 0:
		c.id, err = master.InitializeCluster(masters[0].Directory, logger)
	case 2*voterCount <= len(masters):
		_, err = master.DeclareRecovery(ctx, master.RecoveryConfig{Directory: recovered.Directory, Cluster: c.id, IsForced: true, AreServersConfirmed: true, Logger: logger})
	}
	return err
}
