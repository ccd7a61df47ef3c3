package consensus

import (
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Summary describes the directory of a stopped master.
type Summary struct {
	// Cluster is zero if neither the directory nor Config.Cluster has an ID.
	Cluster clustermap.ClusterID
	// MasterSet is the last set in which the master was caught up. It has no addresses before that.
	MasterSet protocol.MasterSet
	// LastIndex is zero for an empty log.
	LastIndex uint64
}

// runOffline calls action on the locked directory. It uses the fields of config from Directory to GetReplayedCluster, and Logger.
// Like Open, it returns ErrLogDiscarded after it has moved damaged files aside.
func runOffline(config Config, action func(*storage, identity) error) error {
	opened, err := openStorage(config)
	if err != nil {
		return err
	}
	loaded, err := opened.loadIdentity(config)
	if err == nil {
		err = action(opened, loaded)
	}
	return errors.Join(err, opened.close())
}

// Inspect describes config.Directory, after it has applied the log to config.ReplayFSM.
func Inspect(config Config) (summary Summary, err error) {
	err = runOffline(config, func(opened *storage, loaded identity) (err error) {
		summary = Summary{Cluster: loaded.Cluster, MasterSet: loaded.Own}
		summary.LastIndex, err = opened.getLastIndex()
		return err
	})
	return summary, err
}

// Declare makes the next master on config.Directory the only voter of a set that starts a lineage after that of newest.
// That master keeps its log, and appends the result of buildCommand for the version of the set.
func Declare(config Config, newest protocol.MasterSet, buildCommand func(version uint64) ([]byte, error)) error {
	return runOffline(config, func(opened *storage, loaded identity) error {
		// The clock orders the set after one that no reachable node remembers.
		version := protocol.GetNextLineageVersion(max(newest.Version, loaded.Own.Version, loaded.Newest.Version, uint64(max(time.Now().UnixNano(), 0))))
		command, err := buildCommand(version)
		if err != nil {
			return err
		}
		return opened.storeIdentity(identity{Cluster: loaded.Cluster, Own: protocol.MasterSet{Version: version}, Declaration: command})
	})
}

// applyDeclaration returns the identity that the caller must store. Until then, each start repeats the declaration.
func (s *storage) applyDeclaration(declared identity, address string) (identity, error) {
	lastIndex, err := s.getLastIndex()
	if err != nil {
		return declared, err
	}
	term, _ := s.GetUint64([]byte(currentTermKey)) // An empty store has no term.
	term = max(term+1, uint64(max(time.Now().Unix(), 0)))
	set := protocol.MasterSet{Version: declared.Own.Version, Addresses: []string{address}}
	return identity{Cluster: declared.Cluster, Own: set, Newest: set}, errors.Join(s.SetUint64([]byte(currentTermKey), term), s.StoreLogs([]*raft.Log{
		{Index: lastIndex + 1, Term: term, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(buildConfiguration(set.Addresses))},
		{Index: lastIndex + 2, Term: term, Type: raft.LogCommand, Data: declared.Declaration},
	}))
}

// getLastIndex covers the snapshot too. Raft must not be running.
func (s *storage) getLastIndex() (uint64, error) {
	snapshot, _, err := s.getSnapshot()
	return max(s.lastIndex, snapshot.Index), err
}
