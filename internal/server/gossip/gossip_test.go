package gossip

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func openService(t *testing.T, n *node.Node) *Service {
	service, err := Open(t.Context(), n, leaderclient.New(n.Client, nil), n.Self().Address, "", false)
	require.NoError(t, err)
	return service
}

func TestCanceledDuplicateCheckFailsTheStart(t *testing.T) {
	disk := memfs.New()
	original := nodetest.Start(t, disk, clustermap.NewMap())
	require.NoError(t, openService(t, original).persistPeers(t.Context()))
	protocol.GetBootID.Handle(original.Server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
		return &original.BootID, nil
	})
	copied := nodetest.Start(t, disk.Crash(), clustermap.NewMap())
	startCopy := func(ctx context.Context) error {
		copied.Map = clustermap.NewMap()
		_, err := Open(ctx, copied, leaderclient.New(copied.Client, nil), copied.Self().Address, "", false)
		return err
	}
	require.ErrorContains(t, startCopy(t.Context()), "is already running")

	ctx, cancel := context.WithCancel(t.Context())
	protocol.GetBootID.Handle(original.Server, func(callCtx context.Context, _ *transport.Call, _ *protocol.Empty) (*clustermap.BootID, error) {
		cancel()
		<-callCtx.Done()
		return nil, callCtx.Err()
	})
	require.ErrorIs(t, startCopy(ctx), context.Canceled)
	require.NoError(t, startCopy(t.Context()), "an unresponsive original must not prevent the start")
}

func TestConfirmedBootSurvivesAPowerLoss(t *testing.T) {
	disk, claim := memfs.New(), clustermap.Server{ID: 7, Address: "replica", Version: 3}
	member := nodetest.Start(t, disk, clustermap.NewMap())
	_, err := openService(t, member).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Claim: &claim})
	require.NoError(t, err)

	nodetest.Stop(member)
	member = nodetest.Start(t, disk.Crash(), clustermap.NewMap())
	response, err := openService(t, member).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Replicas: []clustermap.ServerID{claim.ID}})
	require.NoError(t, err)
	require.Equal(t, []clustermap.Server{claim}, response.Replicas)
}

// A replica that has lost its slot polls nobody, and the members refuse its replies until it has passed the missed boot.
func TestServerWithoutVolumesOrMastersPassesABootThatOnlyAPeerKnows(t *testing.T) {
	rolledBack, peer := nodetest.Start(t, memfs.New(), clustermap.NewMap()), nodetest.Start(t, memfs.New(), clustermap.NewMap())
	service := openService(t, rolledBack)
	openService(t, peer)
	missed := rolledBack.Self()
	missed.Version += 1 << 40
	peer.Map.MergeServers(missed)
	rolledBack.Map.MergeServers(peer.Self())
	require.Error(t, peer.Map.CheckBoot(rolledBack.ID, rolledBack.Self().Version))

	var run sync.WaitGroup
	t.Cleanup(run.Wait)
	run.Go(func() { service.Run(t.Context()) })
	require.Eventually(t, func() bool {
		known, _ := peer.Map.GetServer(rolledBack.ID)
		return known.Version > missed.Version && known == rolledBack.Self()
	}, 30*time.Second, 10*time.Millisecond)
}

func TestReturningDirectoryUndoesNoConfirmedBoot(t *testing.T) {
	disk := memfs.New()
	// runMember starts the member with paths, and returns the versions that it knows of servers 7 and 8.
	runMember := func(paths []string, claims ...clustermap.Server) []clustermap.Server {
		disk = disk.Crash()
		member := nodetest.Start(t, disk, clustermap.NewMap(), paths...)
		defer nodetest.Stop(member)
		_, err := member.Directories.VerifyStateFiles() // A probe may precede Open.
		require.NoError(t, err)
		service := openService(t, member)
		require.NoError(t, service.persistPeers(t.Context()))
		for _, claim := range claims {
			_, err := service.handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Claim: &claim})
			require.NoError(t, err)
		}
		return member.Boot.AnswerQuery(&protocol.BootRequest{Replicas: []clustermap.ServerID{7, 8}}).Replicas
	}
	expected := []clustermap.Server{{ID: 7, Version: 2}, {ID: 8, Version: 2}}
	runMember([]string{"/a", "/b"}, clustermap.Server{ID: 7, Version: 1}, clustermap.Server{ID: 8, Version: 1})
	runMember([]string{"/a"}, expected[0])
	runMember([]string{"/b"}, expected[1])
	for _, paths := range [][]string{{"/a", "/b"}, {"/a"}, {"/b"}} {
		require.Equal(t, expected, runMember(paths), "directories %v", paths)
	}
}

func TestRepeatedCrashesDoNotLookLikeARollbackOrACopy(t *testing.T) {
	for name, lastPath := range map[string]string{"same location": "/a", "other location": "/b"} {
		disk := memfs.New()
		startServer := func(path string) *node.Node {
			server := nodetest.Start(t, disk, clustermap.NewMap(), path)
			server.Map, server.BootID = clustermap.NewMap(), clustermap.NewRandomID[clustermap.BootID]()
			_, err := Open(t.Context(), server, leaderclient.New(server.Client, nil), "server:1", "", false)
			require.NoError(t, err)
			disk = disk.Crash()
			return server
		}
		// Only the peers have stored the version of the first catch-up.
		established := startServer("/a").Self()
		established.Version += 1 << 50
		for range 3 {
			startServer("/a")
		}
		if lastPath != "/a" {
			disk.MoveDirectory("/a", lastPath)
		}
		last := startServer(lastPath)
		last.Map.MergeServers(established)
		_, hasMissedBoot := last.Boot.FindMissedBoot()
		require.False(t, hasMissedBoot, name)
		require.NoError(t, last.Boot.CheckCurrent(), name)
		require.Greater(t, last.Self().Version, established.Version, name)
	}
}

func TestClaimThatAnEarlierWriteHasStoredCausesNoWrite(t *testing.T) {
	member, claim := nodetest.Start(t, memfs.New(), clustermap.NewMap()), clustermap.Server{ID: 7, Version: 3}
	service := openService(t, member)
	require.NoError(t, service.writeSlot.Acquire(t.Context(), 1))
	result := make(chan error, 1)
	go func() { result <- service.storeBoot(t.Context(), claim) }()
	require.Eventually(t, func() bool { return member.Map.CountServers() == 2 }, 30*time.Second, time.Millisecond)
	require.NoError(t, service.writeChangedPeers())
	written := service.stored.Load()
	member.Map.MergeServers(clustermap.Server{ID: 8, Version: 1})
	service.writeSlot.Release(1)
	require.NoError(t, <-result)
	require.Same(t, written, service.stored.Load())
}
