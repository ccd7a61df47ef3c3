package consensus

import (
	"encoding/hex"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newOfflineConfig(directory string) Config {
	return Config{Directory: directory, ReplayFSM: &listFSM{}, GetReplayedCluster: getNoCluster, Logger: slog.New(slog.DiscardHandler)}
}

func storeTestIdentity(t *testing.T) (directory string, stored identity) {
	directory, stored = t.TempDir(), identity{
		Own: protocol.MasterSet{Version: 1, Addresses: []string{"a"}}, Newest: protocol.MasterSet{Version: 2, Addresses: []string{"b"}},
		Cluster: 3, RefusedPeers: []string{"c"}, Declaration: []byte{4},
	}
	require.NoError(t, runOffline(newOfflineConfig(directory), func(opened *storage, _ identity) error { return opened.storeIdentity(stored) }))
	return directory, stored
}

func TestIdentityGoldenBytes(t *testing.T) {
	directory, _ := storeTestIdentity(t)
	assert.Equal(t, "42454c4c4d415354000000010000001aa501a202010381616102a20202038161620303068161630741047e968fd7", hex.EncodeToString(readFile(t, directory, identityFileName)))
}

func TestIdentitySurvivesTheLossOfEitherCopy(t *testing.T) {
	for name, damageDirectory := range map[string]func(string){
		"database": func(directory string) { require.NoError(t, os.Remove(filepath.Join(directory, databaseFileName))) },
		"file":     func(directory string) { flipBit(t, filepath.Join(directory, identityFileName), 200) },
	} {
		directory, expected := storeTestIdentity(t)
		damageDirectory(directory)
		require.NoError(t, runOffline(newOfflineConfig(directory), func(opened *storage, loaded identity) error {
			assert.Equal(t, expected, loaded, name)
			return opened.storeIdentity(loaded)
		}))
		repaired, err := readIdentityFile(directory)
		require.NoError(t, err)
		assert.Equal(t, expected, repaired, name)
	}
}

// f728bdf stored no master set before the cluster's first volume.
func TestLogWithoutAMasterSetIsAdmittedOnlyIfAnEarlierReleaseStoredIt(t *testing.T) {
	for _, isEarlierRelease := range []bool{true, false} {
		config := newOfflineConfig(t.TempDir())
		voters := raft.Configuration{Servers: []raft.Server{{ID: "a", Address: "a"}}}
		require.NoError(t, runOffline(config, func(opened *storage, _ identity) error {
			require.NoError(t, opened.SetUint64([]byte("CurrentTerm"), 1))
			require.NoError(t, opened.StoreLog(&raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(voters)}))
			if isEarlierRelease {
				return opened.Set([]byte(identityKey.key), []byte{0xa2, 1, 0xa0, 2, 0xa0})
			}
			return opened.storeIdentity(identity{Cluster: 3})
		}))
		config.GetReplayedCluster = func() clustermap.ClusterID { return 3 }
		require.NoError(t, runOffline(config, func(_ *storage, loaded identity) error {
			assert.Equal(t, isEarlierRelease, loaded.isAdmitted())
			return nil
		}))
	}
}

func TestDeclarationExceedsASetFromAFasterClock(t *testing.T) {
	directory, newest := t.TempDir(), protocol.MasterSet{Version: 1 << 63}
	require.NoError(t, Declare(newOfflineConfig(directory), newest, func(uint64) ([]byte, error) { return []byte(recoveryCommand), nil }))
	summary, err := Inspect(newOfflineConfig(directory))
	require.NoError(t, err)
	assert.True(t, summary.MasterSet.StartsAfter(newest))
}

// f728bdf took a version from the clock, so its low bits may have any value.
func TestChangeOfMastersIsNoRecoveryAtAnyVersion(t *testing.T) {
	for bitCount := 1; bitCount < 64; bitCount++ {
		own := protocol.MasterSet{Version: 1<<bitCount - 1, Addresses: []string{"a", "b", "c"}}
		changed := protocol.MasterSet{Version: own.Version + 1, Addresses: []string{"a", "b", "d"}}
		assert.False(t, identity{Own: own, Newest: changed}.precedesRecovery(), "version %d", own.Version)
	}
}

func TestLaterChangesOfMastersDoNotOvertakeADeclaration(t *testing.T) {
	directory, newest := t.TempDir(), protocol.MasterSet{Version: 1<<63 - 1}
	require.NoError(t, Declare(newOfflineConfig(directory), newest, func(uint64) ([]byte, error) { return []byte(recoveryCommand), nil }))
	summary, err := Inspect(newOfflineConfig(directory))
	require.NoError(t, err)
	for _, changeCount := range []uint64{1, 1000} {
		assert.True(t, summary.MasterSet.StartsAfter(protocol.MasterSet{Version: newest.Version + changeCount}), "%d changes", changeCount)
	}
}
