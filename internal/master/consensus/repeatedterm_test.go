package consensus

import (
	"fmt"
	"os"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// startInTerm starts masters on new logs whose term is above the clock, as if every start read the same time.
func startInTerm(t *testing.T, started, group []*testMaster) {
	const term = 0xf000_0000
	var addresses []string
	for _, master := range group {
		addresses = append(addresses, master.address)
	}
	configuration := raft.EncodeConfiguration(buildConfiguration(addresses))
	for _, master := range started {
		require.NoError(t, os.RemoveAll(master.directory))
		stored, err := openTestStorage(master.directory, &listFSM{})
		require.NoError(t, err)
		require.NoError(t, stored.StoreLog(&raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: configuration}))
		require.NoError(t, stored.SetUint64([]byte("CurrentTerm"), term))
		require.NoError(t, stored.close())
		master.start(t, group)
	}
}

func TestMasterAdoptsTheLogOfARecoveryThatRepeatsItsTerm(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			t.Parallel()
			group := make([]*testMaster, 3)
			for index := range group {
				group[index] = &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}
			}
			startInTerm(t, group, group)
			applyCommand(t, group, "lost")
			waitForCommands(t, group, recoveryCommand, "lost")
			survivor := group[2]
			disconnectedMasters.Store(survivor.address, true)
			defer disconnectedMasters.Delete(survivor.address)
			group[1].stop()
			group[0].stop()
			startInTerm(t, group[:2], group)
			applyCommand(t, group[:2], "first")
			applyCommand(t, group[:2], "second")
			waitForCommands(t, group[:2], recoveryCommand, "first", "second")
			if isRestarted {
				survivor.stop()
				survivor.start(t, group)
			}
			disconnectedMasters.Delete(survivor.address)
			require.Eventually(t, func() bool {
				return len(survivor.runErr) > 0 || survivor.node.raft.AppliedIndex() == group[0].node.raft.AppliedIndex()
			}, testTimeout, pollInterval)
			if len(survivor.runErr) > 0 {
				require.ErrorIs(t, survivor.waitForExit(t), ErrLogDiscarded)
				survivor.start(t, group)
			}
			waitForCommands(t, group, recoveryCommand, "first", "second")
		})
	}
}
