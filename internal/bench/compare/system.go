package compare

import (
	"context"
	"runtime"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/nginx"
	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// system is a set of processes that serves photos.
type system interface {
	OpenStore(settings workload.Traffic) traffic.Store
	// ListPIDs returns the running processes, masters included.
	ListPIDs() []int
	Close() error
}

// codedSystem is an erasure-coded store.
type codedSystem interface {
	system
	// SealVolumes returns the interval from the request until the replicas are dropped.
	SealVolumes(ctx context.Context) (history.Interval, error)
	// KillServers returns the paths of the shard files that become unreachable.
	KillServers(indexes []int) (shardPaths []string, err error)
	// RepairShards returns the interval from the detection of the failures until full redundancy.
	RepairShards(ctx context.Context) (history.Interval, error)
	MoveShards(ctx context.Context, fraction float64) error
	// RestoreServers ends every fault, and returns once the system is healthy and idle.
	RestoreServers(ctx context.Context) error
}

func startSystem(ctx context.Context, config *Config, name, directory string) (system, error) {
	switch name {
	case Peer:
		return seaweed.Start(ctx, seaweed.Config{
			Binary: config.WeedBinary, Directory: directory, BasePort: config.BasePort,
			ServerCount: config.ServerCount, RackCount: config.getRackCount(), VolumeCount: config.ServerCount,
		})
	case Nginx:
		return nginx.Start(ctx, config.NginxBinary, directory, config.BasePort, runtime.NumCPU())
	default:
		return startBellstore(ctx, config, directory)
	}
}
