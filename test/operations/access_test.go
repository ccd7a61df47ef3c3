package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// keyReloadBound is the documented time within which a node applies a changed key file, plus a margin.
const keyReloadBound = 1500 * time.Millisecond

func generateKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, auth.GenerateKeyFile(path))
	return path
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// useNewToken makes the cluster's client, commands and HTTP requests carry a new token.
func useNewToken(cluster *harness.Cluster, keyFile, scope, lifetime string) {
	cluster.Token = strings.TrimSpace(cluster.RunCommand("token", "--key-file", keyFile, "--scope", scope, "--lifetime", lifetime))
	cluster.Client = cluster.NewClient(cluster.Endpoints()...)
}

func TestKeyRotationFailsNoRequestAndRevokesOldTokens(t *testing.T) {
	keyFile := generateKeyFile(t)
	oldKey, newKey := readFile(t, keyFile), readFile(t, generateKeyFile(t))
	cluster, photos := startFilledCluster(t, localcluster.Config{KeyFile: keyFile})
	oldClient := cluster.Client
	for _, keys := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		runUnderLoad(cluster, func() {
			require.NoError(t, renameio.WriteFile(keyFile, []byte(keys), 0o600))
			time.Sleep(keyReloadBound)
			cluster.SealAll()
		})
		useNewToken(cluster, keyFile, "admin", "1h")
	}
	_, err := oldClient.Put(t.Context(), photos[0].Content, "image/jpeg")
	require.ErrorIs(t, err, client.ErrUnauthorized)
	cluster.RestartNodes(findLeader(cluster))
	verifyFullService(cluster)
}

func TestScopesAndExpiryWithRequiredReadTokens(t *testing.T) {
	keyFile, arguments := generateKeyFile(t), []string{"--require-read-token"}
	cluster, photos := startFilledCluster(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile, MasterArguments: arguments, ServerArguments: arguments})
	master, server := cluster.Masters()[0], cluster.Servers()[0]
	isAccepted := func(err error) bool {
		if err != nil {
			require.ErrorIs(t, err, client.ErrUnauthorized)
		}
		return err == nil
	}
	refusalStatus := http.StatusForbidden
	isHTTPAccepted := func(node *localcluster.Node, method, path string) bool {
		status, body, err := cluster.SendRequest(node, method, path, []byte("x"))
		require.NoError(t, err)
		require.True(t, status < http.StatusMultipleChoices || status == refusalStatus, "%s: %d %s", method, status, body)
		return status != refusalStatus
	}
	verifyAccess := func(scope string) {
		mayRead, mayWrite, isAdmin := scope != "none", scope == "write" || scope == "admin", scope == "admin"
		_, err := cluster.Client.Get(t.Context(), photos[0].ID)
		assert.Equal(t, mayRead, isAccepted(err), scope)
		_, err = cluster.NewClient(master.Address).Locate(t.Context(), photos[0].ID)
		assert.Equal(t, mayRead, isAccepted(err), scope)
		assert.Equal(t, mayRead, isHTTPAccepted(server, http.MethodGet, photos[0].Path()), scope)
		assert.Equal(t, mayRead, isHTTPAccepted(server, http.MethodGet, photos[0].Path()+"/placement"), scope)
		_, err = cluster.TryUpload(1)
		assert.Equal(t, mayWrite, isAccepted(err), scope)
		assert.Equal(t, mayWrite, isAccepted(cluster.TryDelete(photos[99])), scope)
		assert.Equal(t, mayWrite, isHTTPAccepted(server, http.MethodPost, "/v1/photos"), scope)
		assert.Equal(t, mayWrite, isHTTPAccepted(server, http.MethodDelete, photos[99].Path()), scope)
		_, err = cluster.TryCommand("check-stop", server.ID)
		assert.Equal(t, isAdmin, err == nil, scope)
		assert.Equal(t, isAdmin, isHTTPAccepted(master, http.MethodGet, "/dashboard/api/status"), scope)
		assert.True(t, isHTTPAccepted(master, http.MethodGet, "/metrics"), scope)
	}
	for _, scope := range []string{"read", "write", "shards", "admin"} {
		useNewToken(cluster, keyFile, scope, "1h")
		verifyAccess(scope)
	}

	// The token expires while the client's connections are open.
	useNewToken(cluster, keyFile, "admin", "4s")
	require.NoError(t, cluster.CheckClientRead(cluster.Client, photos[0]))
	time.Sleep(4 * time.Second)
	lookupCount := cluster.SumCounter("bellstore_master_lookups_total", master)
	refusalStatus = http.StatusUnauthorized
	verifyAccess("none")
	useNewToken(cluster, generateKeyFile(t), "admin", "1h")
	verifyAccess("none")
	cluster.Token = ""
	cluster.Client = cluster.NewClient(cluster.Endpoints()...)
	verifyAccess("none")
	assert.InDelta(t, lookupCount, cluster.SumCounter("bellstore_master_lookups_total", master), 0, "the master answered a lookup without a valid token")
}

func TestNoOutputHoldsACookieOrAToken(t *testing.T) {
	keyFile, arguments := generateKeyFile(t), []string{"--log-level=debug"}
	cluster, photos := startFilledCluster(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile, MasterArguments: arguments, ServerArguments: arguments})
	master, owner := cluster.Masters()[0], cluster.ListMembers(photos[0])[0]
	var output strings.Builder
	recordResponse := func(node *localcluster.Node, method, path, body string) {
		_, response, err := cluster.SendRequest(node, method, path, []byte(body))
		require.NoError(t, err)
		output.Write(response)
	}

	// Corrupt files and a restart exercise the messages about single photos.
	cluster.UploadPhotos(50)
	for _, path := range listVolumeFiles(t, "", owner) {
		content := []byte(readFile(t, path))
		clear(content[len(content)/4:])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	cluster.VerifyPhotos(cluster.Servers()...)
	cluster.RestartNodes(owner)
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		for _, suffix := range []string{"", "x", "/placement", "/unknown", "?token=" + cluster.Token} {
			recordResponse(owner, method, photos[99].Path()+suffix, "")
			recordResponse(master, method, photos[99].Path()+suffix, "")
		}
	}
	recordResponse(master, http.MethodGet, "/dashboard/api/status", "")
	recordResponse(master, http.MethodPost, "/dashboard/api/placement", photos[0].ID.String())
	fmt.Fprintf(&output, "%+v", getStatus(cluster))
	for _, command := range []string{"get", "locate", "seal", "retire", "drain", "check-stop"} {
		text, err := cluster.TryCommand(command, photos[99].ID.String())
		fmt.Fprint(&output, text, strings.Replace(fmt.Sprint(err), command+" "+photos[99].ID.String(), "", 1))
	}
	secrets := []string{cluster.Token, strings.TrimSpace(readFile(t, keyFile))}
	cluster.Token += "x"
	recordResponse(owner, http.MethodDelete, photos[0].Path(), "")
	for _, node := range append(cluster.Servers(), master) {
		recordResponse(node, http.MethodGet, "/metrics", "")
		output.WriteString(readFile(t, cluster.LogPath(node)))
	}

	require.Contains(t, output.String(), photos[99].ID.Redacted())
	for _, photo := range cluster.ListPhotos() {
		id, err := photoid.Parse(photo.ID.String())
		require.NoError(t, err)
		secrets = append(secrets, id.String(), strconv.FormatUint(id.Cookie, 10), strconv.FormatUint(id.Cookie, 16))
	}
	for line := range strings.Lines(strings.ToLower(output.String())) {
		assert.False(t, slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(line, strings.ToLower(secret)) }), line)
	}
}
