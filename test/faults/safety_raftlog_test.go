package faults

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// hasLogEntry reports whether a live Raft log entry in the database at path contains pattern.
func hasLogEntry(t *testing.T, path string, pattern []byte) (found bool) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.View(func(transaction *bbolt.Tx) error {
		return transaction.Bucket([]byte("logs")).ForEach(func(_, value []byte) error {
			found = found || bytes.Contains(value, pattern)
			return nil
		})
	}))
	return found
}

// flipStateBit inverts one bit of the file at path, in the State of the live copy of placement. Free pages hold other copies.
func flipStateBit(t *testing.T, path string, placement *clustermap.Placement, mask clustermap.State) {
	damaged := *placement
	damaged.State ^= mask
	intactBytes, _ := cbor.Marshal(placement)
	damagedBytes, _ := cbor.Marshal(&damaged)
	require.Len(t, damagedBytes, len(intactBytes))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; ; offset++ {
		index := bytes.Index(contents[offset:], intactBytes)
		require.NotEqual(t, -1, index, "no log entry holds the placement")
		offset += index
		candidate := bytes.Clone(contents)
		copy(candidate[offset:], damagedBytes)
		require.NoError(t, os.WriteFile(path, candidate, 0o600))
		if hasLogEntry(t, path, damagedBytes) {
			return
		}
	}
}

// One bit flips in raft.db of one follower of 3. The masters then restart one at a time, as in an upgrade.
func TestSafetyOneBitInOneRaftLogLosesNoPhoto(t *testing.T) {
	t.Parallel()
	v := startDefaultCluster(t, localcluster.Config{}).fillVolume()
	v.runOperation("seal")
	time.Sleep(time.Second)
	placement, follower := v.getPlacement(), excludeNodes(v.Masters(), v.findLeader())[0]
	v.Apply(v.Terminate, follower)
	flipStateBit(t, filepath.Join(follower.Directory, "raft.db"), placement, 1<<2)
	v.RestartNodes(follower)
	for attemptCount := 0; v.findLeader() != follower && attemptCount < 10; attemptCount++ {
		leader := v.findLeader()
		v.Apply(v.Terminate, leader)
		v.RestartNodes(leader)
	}
	time.Sleep(5 * time.Second)
	shardCount := 0
	for _, running := range v.listDisks() {
		shardCount += len(running.listFiles("shards", v.id.String()+"*"))
	}
	counts := v.countStatuses(v.Servers()[0], v.photos)
	t.Logf("the follower leads: %t; shard files: %d of 14; photos on any disk: %d of %d; GET: %v; status: %s",
		v.findLeader() == follower, shardCount, v.countStoredPhotos(v.photos), len(v.photos), counts, v.getStatusLine())
	assert.Equal(t, clustermap.ShardCount, shardCount)
	assert.Equal(t, len(v.photos), counts[http.StatusOK])
}
