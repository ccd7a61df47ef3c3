package client_test

import (
	"context"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
	"github.com/bellhaven-photos/bellstore/test/tier"
)

var pngContent = []byte("\x89PNG\r\n\x1a\ncontent")

func startCluster(t *testing.T) (*servicetest.Cluster, *client.Client) {
	cluster := servicetest.Start(t, 14)
	cluster.PublishPlacement(cluster.NewPlacement(2, 0, 1, 2), cluster.Servers)
	store, err := client.New(client.Config{Endpoints: []string{servicetest.StartProxy(t).Address, "", " " + cluster.ListMasters()[0] + "\r\n"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return cluster, store
}

func TestPhotoLifecycle(t *testing.T) {
	_, store := startCluster(t)
	id, err := store.Put(t.Context(), pngContent, "")
	require.NoError(t, err)
	encoded, err := json.Marshal(id)
	require.NoError(t, err)
	var decoded client.ID
	require.NoError(t, json.Unmarshal(encoded, &decoded))

	clone := store.Clone()
	photo, err := clone.Get(t.Context(), decoded)
	require.NoError(t, err)
	require.Equal(t, pngContent, photo.Content)
	require.Equal(t, "image/png", photo.ContentType)
	photo.Release()
	photo.Release()
	require.NoError(t, clone.Close())

	metadata, err := store.GetMetadata(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, client.Metadata{Size: len(pngContent), ContentType: "image/png"}, metadata)

	placement, err := store.Locate(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, "writable", placement.State)
	require.Len(t, placement.Replicas, 3)

	require.NoError(t, store.Delete(t.Context(), id))
	_, err = clone.Get(t.Context(), id)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotContains(t, err.Error(), id.String())

	require.NoError(t, store.Close())
	_, err = clone.Get(t.Context(), id)
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestErrorClasses(t *testing.T) {
	cluster, store := startCluster(t)
	for code, expected := range map[errcode.Code]error{
		errcode.TooLarge:     client.ErrTooLarge,
		errcode.Unauthorized: client.ErrUnauthorized,
		errcode.Overloaded:   client.ErrUnavailable,
	} {
		cluster.Servers[0].UpdateState(func(state *servicetest.State) { state.UploadErr = code })
		_, err := store.Put(t.Context(), pngContent, "")
		require.ErrorIs(t, err, expected)
	}
	_, err := store.Put(t.Context(), nil, "")
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = store.Put(ctx, pngContent, "")
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestCloseEndsARunningListing(t *testing.T) {
	proxy := servicetest.StartProxy(t)
	proxy.RejectConnections()
	store, err := client.New(client.Config{Endpoints: []string{proxy.Address}})
	require.NoError(t, err)
	time.AfterFunc(100*time.Millisecond, func() { _ = store.Close() })
	startTime := time.Now()
	var errs []error
	for _, err := range store.Clone().List(t.Context(), "00000001", "00000002") {
		errs = append(errs, err)
	}
	require.Equal(t, []error{client.ErrClosed}, errs)
	require.Less(t, time.Since(startTime), 5*time.Second, "the retry window of one page is 10 s")
}

func TestInvalidEndpoints(t *testing.T) {
	for _, endpoint := range []string{"", "localhost", "localhost:", "http://localhost", "http://localhost:9300"} {
		_, err := client.New(client.Config{Endpoints: []string{endpoint}})
		require.ErrorIs(t, err, client.ErrInvalidArgument, endpoint)
	}
}

func TestUnreachableEndpointIsNamed(t *testing.T) {
	proxy := servicetest.StartProxy(t)
	proxy.RejectConnections()
	store, err := client.New(client.Config{Endpoints: []string{proxy.Address}})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Put(t.Context(), pngContent, "")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, proxy.Address)
}

func TestClientImportsNoServerCode(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.NotRegexp(t, `hashicorp|prometheus|otter|bellstore/internal/(server|master|node|photoservice)\n`, string(dependencies))
}

func TestClientCompilesForOtherPlatforms(t *testing.T) {
	tier.SkipSlowTest(t)
	for system, architecture := range map[string]string{"darwin": "arm64", "windows": "amd64"} {
		// The low priority keeps the compiler from delaying the timed tests of other packages.
		output, err := exec.CommandContext(t.Context(), "nice", "env", "GOOS="+system, "GOARCH="+architecture, "go", "build", ".").CombinedOutput()
		require.NoError(t, err, "%s: %s", system, output)
	}
}
