package master

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/consensus"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newStorageConfig returns the fields of a consensus.Config that concern directory, and the state that receives its log.
func newStorageConfig(directory string, cluster clustermap.ClusterID, logger *slog.Logger) (consensus.Config, *masterstate.State) {
	replayed := masterstate.New()
	return consensus.Config{
		Directory: directory, Cluster: cluster, ReplayFSM: replayed, IsRestricted: masterstate.IsRestricted, GetReplayedCluster: replayed.Cluster, Logger: logger,
	}, replayed
}

// isDirectoryEmpty accepts a missing directory, and the root of a new file system.
func isDirectoryEmpty(directory string) (bool, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return err == nil && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }), err
}

// InitializeCluster generates a cluster ID, and makes the next master on the empty directory the first of that cluster.
func InitializeCluster(directory string, logger *slog.Logger) (clustermap.ClusterID, error) {
	if isEmpty, err := isDirectoryEmpty(directory); err != nil {
		return 0, err
	} else if !isEmpty {
		return 0, errcode.Conflict.Errorf("directory %s is not empty: a cluster is initialized once, on an empty directory", directory)
	}
	command := masterstate.Command{Cluster: clustermap.NewRandomID[clustermap.ClusterID]()}
	storageConfig, _ := newStorageConfig(directory, command.Cluster, logger)
	return command.Cluster, consensus.Declare(storageConfig, protocol.MasterSet{}, func(uint64) ([]byte, error) { return command.Encode() })
}

// DirectorySummary describes the directory of a stopped master.
type DirectorySummary struct {
	consensus.Summary
	// Servers is the address book in the log.
	Servers []clustermap.Server
}

// InspectDirectory fails if directory belongs to another cluster than a nonzero cluster. It writes nothing to an empty directory.
func InspectDirectory(directory string, cluster clustermap.ClusterID, logger *slog.Logger) (DirectorySummary, error) {
	if isEmpty, err := isDirectoryEmpty(directory); isEmpty || err != nil {
		return DirectorySummary{}, err
	}
	for {
		storageConfig, replayed := newStorageConfig(directory, cluster, logger)
		summary, err := consensus.Inspect(storageConfig)
		if !errors.Is(err, consensus.ErrLogDiscarded) {
			return DirectorySummary{summary, listKnownServers(replayed)}, err
		}
		logger.Warn("continuing with an empty log", "reason", err)
	}
}

// listKnownServers includes the servers that only the last recovery names.
func listKnownServers(state *masterstate.State) []clustermap.Server {
	servers := state.Map.ListServers()
	if recovery := state.GetRecovery(); recovery != nil {
		servers = append(servers, recovery.Servers...)
	}
	return servers
}

// loadCluster sets c.Cluster to the stored ID, if it is zero.
func (c *Config) loadCluster() error {
	if c.Cluster != 0 {
		return nil
	}
	summary, err := InspectDirectory(c.Directory, 0, c.Logger)
	if c.Cluster = summary.Cluster; err == nil && c.Cluster == 0 {
		return errcode.InvalidArgument.Errorf(`directory %s has no cluster ID: set --cluster-id, or create a new cluster with "bellstore master init"`, c.Directory)
	}
	return err
}
