package compare

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/fault"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/target"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// cacheFraction is the share of the dataset that all reconstruction caches hold under faults. With the
// default size they would hold every lost shard of a small dataset.
const cacheFraction = 0.01

type bellstoreSystem struct {
	*target.Connection
	// cluster is nil after a failed start.
	cluster       *localcluster.Cluster
	defaults      localcluster.Config
	cacheArgument string
	// gateway is nil outside its measure.
	gateway *localcluster.Process
}

func startBellstore(ctx context.Context, config *Config, directory string) (*bellstoreSystem, error) {
	s := &bellstoreSystem{
		defaults: localcluster.Config{
			Binary: config.Binary, Directory: directory, BasePort: config.BasePort, ServerCount: config.ServerCount, RackCount: config.getRackCount(),
			MasterArguments: config.MasterArguments, ServerArguments: config.ServerArguments,
		},
		cacheArgument: bench.FormatCacheArgument(cacheFraction*float64(config.DatasetBytes), config.ServerCount),
	}
	return s, s.startCluster(ctx, s.defaults)
}

func (s *bellstoreSystem) startCluster(ctx context.Context, config localcluster.Config) error {
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	if s.Connection, err = target.ConnectLocal(ctx, cluster); err != nil {
		return errors.Join(err, cluster.Close())
	}
	s.cluster = cluster
	if err := s.WaitUntilIdle(ctx); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// restartForFaults restarts the cluster with small reconstruction caches and the given repair delay.
func (s *bellstoreSystem) restartForFaults(ctx context.Context, repairDelay time.Duration) error {
	if err := s.Close(); err != nil {
		return err
	}
	config := s.defaults
	config.RepairDelay, config.ServerArguments = repairDelay, slices.Concat([]string{s.cacheArgument}, config.ServerArguments)
	return s.startCluster(ctx, config)
}

func (s *bellstoreSystem) Close() (err error) {
	if s.cluster == nil {
		return nil
	}
	// With the masters killed first, none starts a repair while the servers drain.
	for _, node := range s.listNodes() {
		err = errors.Join(err, s.cluster.Kill(node))
	}
	err = errors.Join(err, s.Connection.Close(), s.cluster.Close())
	s.cluster = nil
	return err
}

func (s *bellstoreSystem) listNodes() []*localcluster.Node {
	return slices.Concat(s.cluster.Masters(), s.cluster.Servers())
}

func (s *bellstoreSystem) ListPIDs() (pids []int) {
	for _, node := range s.listNodes() {
		if s.cluster.IsRunning(node) {
			pids = append(pids, node.PID)
		}
	}
	if s.gateway != nil {
		pids = append(pids, s.gateway.PID())
	}
	return pids
}

func (s *bellstoreSystem) SealVolumes(ctx context.Context) (history.Interval, error) {
	return history.MeasureInterval(func() error { return s.Connection.SealVolumes(ctx) })
}

func (s *bellstoreSystem) KillServers(indexes []int) (shardPaths []string, err error) {
	for _, index := range indexes {
		server := s.cluster.Servers()[index]
		err = errors.Join(err, s.cluster.Kill(server))
		shardPaths = append(shardPaths, fault.ListShardPaths(server)...)
	}
	return shardPaths, err
}

func (s *bellstoreSystem) pauseServers(indexes []int) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, s.cluster.Pause(s.cluster.Servers()[index]))
	}
	return err
}

// restartMasters makes the failure timeouts of all stopped servers end together. They otherwise differ by
// up to a heartbeat interval, which would count as repair time.
func (s *bellstoreSystem) restartMasters() (err error) {
	for _, master := range s.cluster.Masters() {
		err = errors.Join(err, s.cluster.Kill(master), s.cluster.Restart(master))
	}
	return err
}

// RepairShards only observes: the master repairs by itself. Like the peer's, the interval covers the
// shards of sealed volumes, and not the replicas of writable ones.
func (s *bellstoreSystem) RepairShards(ctx context.Context) (history.Interval, error) {
	return s.WaitForRepair(ctx, 0)
}

func (s *bellstoreSystem) RestoreServers(ctx context.Context) error {
	for _, server := range s.cluster.Servers() {
		restore := s.cluster.Resume
		if !s.cluster.IsRunning(server) {
			restore = s.cluster.Restart
		}
		if err := errors.Join(restore(server), s.cluster.WaitUntilReady(ctx, server)); err != nil {
			return err
		}
	}
	return s.WaitUntilIdle(ctx)
}
