package operations

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestUploadScopeCannotDeleteCancelOrList(t *testing.T) {
	t.Parallel()
	keyFile := generateKeyFile(t)
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile})
	useNewToken(cluster, keyFile, "upload", "1h")
	photo, server := cluster.UploadPhotos(1)[0], cluster.Servers()[0]
	require.ErrorIs(t, cluster.Client.Delete(t.Context(), photo.ID), client.ErrUnauthorized)
	for _, arguments := range [][]string{{"list"}, {"list", cluster.Locate(photo).Volume}} {
		_, err := cluster.TryCommand(arguments...)
		require.ErrorContains(t, err, `needs scope "admin"`)
	}
	for path, request := range map[string]struct {
		method         string
		expectedStatus int
	}{"/v1/photos": {http.MethodPost, http.StatusCreated}, photo.Path(): {http.MethodDelete, http.StatusForbidden}} {
		status, _, err := cluster.SendRequest(server, request.method, path, photo.Content)
		require.NoError(t, err)
		require.Equal(t, request.expectedStatus, status)
	}
	id, err := photoid.Parse(photo.ID.String())
	require.NoError(t, err)
	connections := transport.NewClient(transport.ClientConfig{Token: cluster.Token})
	defer connections.Close()
	for _, member := range cluster.ListMembers(photo) {
		_, err := protocol.CancelUpload.Call(t.Context(), connections, transport.Peer{Address: member.Address}, &protocol.CancelUploadRequest{ID: id, RecordSize: 100})
		require.ErrorIs(t, err, errcode.Unauthorized)
	}
	useNewToken(cluster, keyFile, "admin", "1h")
	cluster.SealAll()
	cluster.VerifyPhotos(cluster.Servers()...)
}

func TestClientRenewsItsTokenAcrossExpiryAndKeyRotation(t *testing.T) {
	t.Parallel()
	const lifetime = 8 * time.Second
	keyFile := generateKeyFile(t)
	oldKey, newKey := readFile(t, keyFile), readFile(t, generateKeyFile(t))
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile})
	var callCount atomic.Int64
	errIssuer := errors.New("the issuer is down")
	getToken := func(context.Context) (string, error) {
		keyring, err := auth.LoadKeyring(keyFile)
		// The first start and the first renewal fail.
		if count := callCount.Add(1); err != nil || count == 1 || count == 3 {
			return "", errors.Join(err, errIssuer)
		}
		return keyring.IssueToken(0, auth.ScopeUpload, lifetime)
	}
	config := client.Config{Endpoints: cluster.Endpoints(), GetToken: getToken}
	_, err := client.New(config)
	require.ErrorIs(t, err, errIssuer)
	store, err := client.New(config)
	require.NoError(t, err)
	defer store.Close()
	for _, keys := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		require.NoError(t, renameio.WriteFile(keyFile, []byte(keys), 0o600))
		for startTime := time.Now(); time.Since(startTime) < lifetime; time.Sleep(20 * time.Millisecond) {
			_, err := store.Put(t.Context(), []byte("photo"), "")
			require.NoError(t, err)
		}
	}
}

func TestRunningCommandFollowsItsRotatedKeyFile(t *testing.T) {
	t.Parallel()
	keyFile := generateKeyFile(t)
	oldKey, newKey := readFile(t, keyFile), readFile(t, generateKeyFile(t))
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile})
	photos := cluster.UploadPhotos(2)
	command := exec.CommandContext(t.Context(), harness.Binary, "delete", "-", "--key-file", keyFile, "--endpoints", cluster.Masters()[0].Address)
	var standardError strings.Builder
	command.Stderr = &standardError
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	fmt.Fprintln(input, photos[0].ID)
	require.True(t, bufio.NewScanner(output).Scan())
	for _, keys := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		require.NoError(t, renameio.WriteFile(keyFile, []byte(keys), 0o600))
		// Nodes and commands apply the file within a second.
		time.Sleep(2 * time.Second)
	}
	fmt.Fprintln(input, photos[1].ID)
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait(), "%s", &standardError)
}
