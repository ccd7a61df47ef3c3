package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// An identity is stored twice. The record describes the log beside it, and the file outlasts a log that is damaged or discarded.
const identityFileName = "identity"

var (
	identityKey    = recordKey{stableBucket, "MasterSets"}
	identityFormat = fileheader.Format{Magic: "BELLMAST", Version: 1}
)

// identity is the cluster and the master set to which a directory belongs.
type identity struct {
	// Own is the last set in which the master was caught up. It has only a version while the master
	// joins that set, or while Declaration is set.
	Own protocol.MasterSet `cbor:"1,keyasint"`
	// Newest is the newest set that any master or server has reported.
	Newest  protocol.MasterSet   `cbor:"2,keyasint"`
	Cluster clustermap.ClusterID `cbor:"3,keyasint,omitempty"`
	// RefusedPeers is the Config.Peers with which a leader has refused to add the master, since it was last caught up.
	RefusedPeers []string `cbor:"6,keyasint,omitempty"`
	// Declaration is the command of Declare, until the next start appends it to the log.
	Declaration []byte `cbor:"7,keyasint,omitempty"`
	// AwaitsAdmission is set in a stored record without Own, to tell it from that of a release without admissions.
	AwaitsAdmission bool `cbor:"8,keyasint,omitempty"`
}

// isAdmitted reports whether an operator or a leader has made the directory part of the cluster. No other master
// votes, so masters on empty directories can never form a group.
func (i identity) isAdmitted() bool { return i.Own.Version != 0 || len(i.Own.Addresses) > 0 }

// loadIdentity fails if the directory belongs to another cluster than a nonzero config.Cluster.
func (s *storage) loadIdentity(config Config) (loaded identity, err error) {
	if server, err := datadir.ReadServerID(config.Directory); err == nil {
		return loaded, errcode.InvalidArgument.Errorf("directory %s belongs to server %s, expected that of a master", config.Directory, server)
	}
	if encoded := s.getRecord(identityKey); encoded != nil {
		err = cbor.Unmarshal(encoded, &loaded)
	} else if loaded, err = readIdentityFile(config.Directory); errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.Corrupt) {
		loaded, err = identity{}, nil
	}
	// An earlier release has stored a log without the record, or a cluster ID before its first master set.
	isMigrated := s.getRecord(identityKey) == nil || !loaded.AwaitsAdmission && config.GetReplayedCluster() != 0
	if err == nil && !loaded.isAdmitted() && isMigrated {
		loaded.Own.Addresses, err = s.listStoredVoters(config)
	}
	if !loaded.isAdmitted() {
		loaded = identity{}
	}
	if cluster := cmp.Or(config.GetReplayedCluster(), loaded.Cluster); cluster != loaded.Cluster {
		loaded.Cluster, loaded.Newest = cluster, loaded.Own
	}
	if loaded.Cluster = cmp.Or(loaded.Cluster, config.Cluster); err == nil && config.Cluster != 0 && loaded.Cluster != config.Cluster {
		err = errcode.InvalidArgument.Errorf("directory %s belongs to cluster %s, but --cluster-id is %s", config.Directory, loaded.Cluster, config.Cluster)
	}
	return loaded, err
}

func readIdentityFile(directory string) (stored identity, err error) {
	contents, err := os.ReadFile(filepath.Join(directory, identityFileName))
	if err == nil {
		_, err = identityFormat.Decode(bytes.NewReader(contents), &stored)
	}
	return stored, err
}

func (s *storage) listStoredVoters(config Config) ([]string, error) {
	raftConfig := newRaftConfig(config)
	raftConfig.LocalID, raftConfig.NoSnapshotRestoreOnStart = "offline", true
	_, unconnected := raft.NewInmemTransport("")
	stored, err := raft.GetConfiguration(raftConfig, config.ReplayFSM, s, s, s, unconnected)
	return mergeAddresses(listAddresses(stored)), err
}

// storeIdentity must not be called concurrently.
func (s *storage) storeIdentity(next identity) error {
	next.AwaitsAdmission = !next.isAdmitted()
	encoded, err := cbor.Marshal(next)
	if err != nil || bytes.Equal(encoded, s.encodedIdentity) {
		return err
	}
	if err = s.Set([]byte(identityKey.key), encoded); err == nil && next.isAdmitted() {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		err = s.runWrite(func() error {
			contents, err := identityFormat.Encode(next)
			if err != nil {
				return err
			}
			return vfs.ReplaceFile(vfs.OS, s.getIdentityPath(), contents)
		})
	}
	if err == nil {
		s.encodedIdentity = encoded
	}
	return err
}

func (s *storage) getIdentityPath() string {
	return filepath.Join(filepath.Dir(s.database.path), identityFileName)
}
