package gossip

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

func TestCopyWaitsOnlyForAnOriginalThatAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		prepare   func(*memnet.Network, *memnet.Machine)
		isRunning bool
	}{
		// A dial of memnet takes 3 round trips, so the check measures 240 ms, just within duplicateTimeout.
		"distant": {func(network *memnet.Network, _ *memnet.Machine) { network.SetLatency(40 * time.Millisecond) }, true},
		"paused":  {func(_ *memnet.Network, original *memnet.Machine) { original.Pause() }, false},
		"dropped packets": {func(network *memnet.Network, _ *memnet.Machine) {
			network.SetPartition(func(_, _ string) bool { return true })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) })
				network, disk := memnet.New(), memfs.New()
				startNode := func(machine *memnet.Machine, disk *memfs.FS) *node.Node {
					return nodetest.StartOnNetwork(t, machine.Listen(), transport.ClientConfig{DialContext: machine.Dial}, disk, clustermap.NewMap())
				}
				machine := network.AddMachine("original:1", 1e9)
				original := startNode(machine, disk)
				require.NoError(t, openService(t, original).persistPeers(t.Context()))
				protocol.GetBootID.Handle(original.Server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
					return &original.BootID, nil
				})
				copied := startNode(network.AddMachine("copy:1", 1e9), disk.Crash())
				test.prepare(network, machine)

				copied.Map = clustermap.NewMap()
				startTime := time.Now()
				_, err := Open(t.Context(), copied, leaderclient.New(copied.Client, nil), copied.Self().Address, "", false)
				if test.isRunning {
					require.ErrorContains(t, err, "is already running")
					return
				}
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), 300*time.Millisecond, "a new reader at a round trip of 100 ms needs the rest of its bound")
			})
		})
	}
}
