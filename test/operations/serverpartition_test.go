package operations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestReadTokenReadsWhileServersCannotReachEachOther(t *testing.T) {
	keyFile, keyDirectory := generateKeyFile(t), t.TempDir()
	commonKey := readFile(t, keyFile)
	config := localcluster.Config{MasterCount: 1, KeyFile: keyFile, GetServerArguments: func(server *localcluster.Node) []string {
		path := filepath.Join(keyDirectory, server.Name())
		assert.NoError(t, os.WriteFile(path, []byte(commonKey), 0o600))
		return []string{"--key-file", path}
	}}
	cluster, photos := harness.StartSealed(t, config, 1)
	readWithScope := func(scope string) error {
		token, err := cluster.IssueToken(t.Context(), scope)
		require.NoError(t, err)
		store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Token: token})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Get(t.Context(), photos[0].ID)
		return err
	}
	// Servers that sign with different keys refuse each other, and still accept the clients' tokens.
	cluster.KillNodes(cluster.Masters()...)
	for _, server := range cluster.Servers() {
		require.NoError(t, renameio.WriteFile(filepath.Join(keyDirectory, server.Name()), []byte(readFile(t, generateKeyFile(t))+commonKey), 0o600))
	}
	cluster.WaitUntil(func() error {
		if cluster.CheckHTTPRead(cluster.Servers()[0], photos[0]) == nil {
			return errors.New("the servers still reach each other")
		}
		return nil
	})
	cluster.WaitUntil(func() error { return readWithScope("shards") })
	require.NoError(t, readWithScope("read"))
}
