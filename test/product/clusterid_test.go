package product_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestClientsTellTwoClustersWithOneKeyApart(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount, KeyFile: filepath.Join(t.TempDir(), "cluster.key")}
	require.NoError(t, auth.GenerateKeyFile(config.KeyFile))
	own, other := harness.Start(t, config), harness.Start(t, config)
	photo := own.UploadPhotos(1)[0]
	keys, err := auth.LoadKeyring(config.KeyFile)
	require.NoError(t, err)
	unboundToken, err := keys.IssueToken(0, auth.ScopeAdmin, time.Hour)
	require.NoError(t, err)
	connections := transport.NewClient(transport.ClientConfig{Token: unboundToken})
	defer connections.Close()
	ownID, err := connections.IdentifyCluster(t.Context(), []string{own.Masters()[0].Address, own.Servers()[0].Address})
	require.NoError(t, err)
	boundToken := strings.TrimSpace(own.RunCommand("token", "--key-file", config.KeyFile, "--scope", "admin", "--cluster-id", ownID.String()))
	ownEndpoint := own.Servers()[0]
	mixedEndpoints := []string{other.Masters()[0].Address, other.Servers()[0].Address, ownEndpoint.Address}
	openClient := func(t *testing.T, config client.Config) *client.Client {
		store, err := client.New(config)
		require.NoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}

	t.Run("no cluster ID", func(t *testing.T) {
		store := openClient(t, client.Config{Endpoints: mixedEndpoints, Token: unboundToken})
		own.Apply(own.Pause, ownEndpoint)
		time.AfterFunc(200*time.Millisecond, func() { assert.NoError(t, own.Resume(ownEndpoint)) })
		_, err := store.Put(t.Context(), photo.Content, "")
		require.ErrorContains(t, err, "different clusters")
		_, err = store.ListVolumes(t.Context())
		require.ErrorContains(t, err, "different clusters")
		_, err = own.TryCommand("seal", "--all", "--token", unboundToken, "--cluster-id", ownID.String(), "--endpoints", strings.Join(mixedEndpoints, ","))
		require.NoError(t, err)
		require.NoError(t, own.CheckClientRead(store, photo))
	})
	for name, config := range map[string]client.Config{
		"ID in the token":  {Endpoints: mixedEndpoints, Token: boundToken},
		"ID in the config": {Endpoints: mixedEndpoints, Token: unboundToken, ClusterID: ownID.String()},
	} {
		t.Run(name, func(t *testing.T) {
			store := openClient(t, config)
			id, err := store.Put(t.Context(), photo.Content, "image/jpeg")
			require.NoError(t, err)
			require.NoError(t, own.CheckClientRead(own.Client, own.RecordPhoto(id, photo.Content)))
			volumes, err := store.ListVolumes(t.Context())
			require.NoError(t, err)
			require.Contains(t, volumes, own.Locate(photo).Volume)

			config.Endpoints = mixedEndpoints[:2]
			_, err = openClient(t, config).Put(t.Context(), photo.Content, "")
			require.ErrorContains(t, err, ownID.String())
		})
	}
	t.Run("HTTP upload with the token of another cluster", func(t *testing.T) {
		(&nginxProxy{t: t, address: other.Servers()[0].Address}).checkRequest(http.StatusUnauthorized, http.MethodPost, "/v1/photos",
			http.Header{"Authorization": {"Bearer " + boundToken}}, photo.Content)
		(&nginxProxy{t: t, address: ownEndpoint.Address}).checkRequest(http.StatusCreated, http.MethodPost, "/v1/photos",
			http.Header{"Authorization": {"Bearer " + boundToken}}, photo.Content)
	})
	t.Run("token and config disagree", func(t *testing.T) {
		_, err := client.New(client.Config{Endpoints: mixedEndpoints, Token: boundToken, ClusterID: "0000000000000001"})
		require.ErrorIs(t, err, client.ErrUnauthorized)
	})
}

func TestGatewayIsReadyOnlyWhileAServerOfItsClusterAnswers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount})
	gateway, _ := startGateway(t, cluster)
	cluster.KillNodes(cluster.Servers()...)
	require.Eventually(t, func() bool {
		status, _, _ := cluster.SendRequest(gateway, http.MethodGet, "/readyz", nil)
		return status == http.StatusServiceUnavailable
	}, harness.Timeout, pollInterval)
	cluster.KillNodes(cluster.Masters()...)
	cluster.Apply(cluster.Restart, cluster.Servers()...)
	waitForStatus(t, cluster, gateway, "/readyz")
}
