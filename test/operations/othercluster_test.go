package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestAnotherClusterOnOldAddressesGetsNoUploadAndFailsNoRead(t *testing.T) {
	t.Parallel()
	keyFile, arguments := generateKeyFile(t), []string{"--require-read-token"}
	for name, otherKeyFile := range map[string]string{"same key": keyFile, "other key": generateKeyFile(t)} {
		t.Run(name, func(t *testing.T) {
			cluster, photos := startFilledCluster(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile})
			other := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: otherKeyFile, ServerArguments: arguments})
			for index, server := range cluster.Servers()[:4] {
				cluster.Apply(cluster.Kill, server)
				require.NoError(t, other.RestartAt(other.Servers()[index], server.Address))
			}
			other.WaitForNodes(other.Servers()...)

			// A clone has an empty cache, so each of these requests asks a random address for its route.
			for _, photo := range photos[:40] {
				content := harness.GenerateContent(100)
				id, err := cluster.Client.Clone().Put(t.Context(), content, "image/jpeg")
				require.NoError(t, err)
				cluster.RecordPhoto(id, content)
				require.NoError(t, cluster.CheckClientRead(cluster.Client.Clone(), photo))
			}
			// The other cluster answers first, as it does when the earlier endpoints are slow.
			coldClient := cluster.NewClient(cluster.Servers()[0].Address, cluster.Masters()[0].Address)
			require.NoError(t, cluster.CheckClientRead(coldClient, photos[0]))
			cluster.VerifyPhotos(cluster.Servers()[4:]...)
			other.KillNodes(other.Servers()...)
			cluster.VerifyPhotos(cluster.Servers()[4:]...)
		})
	}
}

// Servers keep the address of a replaced master, and try it when the others fail.
func TestServersIgnoreAnotherClusterOnTheAddressOfAReplacedMaster(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{})
	other := harness.Start(t, localcluster.Config{MasterCount: 1})
	replaced := cluster.Masters()[0]
	oldAddress := replaced.Address
	wipeNodes(cluster, replaced)
	address, err := cluster.AllocateAddress()
	require.NoError(t, err)
	require.NoError(t, cluster.RestartAt(replaced, address))
	cluster.WaitForNodes(replaced)
	other.Masters()[0].Address = oldAddress
	other.RecoverMasters()

	cluster.KillNodes(cluster.Masters()...)
	cluster.RestartNodes(cluster.Masters()...)
	for _, server := range cluster.Servers() {
		content := harness.GenerateContent(100)
		id, err := cluster.NewClient(server.Address).Put(t.Context(), content, "image/jpeg")
		require.NoError(t, err)
		cluster.RecordPhoto(id, content)
	}
	other.KillNodes(other.Servers()...)
	cluster.VerifyPhotos(cluster.Servers()...)
	verifyFullService(cluster)
}
