package sites

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// The peer site is a stub of its leader, because two clusters cannot be made to draw the same random ID.
func TestSiteRefusesAThirdClusterCollidingIDsAndEarlierReleases(t *testing.T) {
	t.Parallel()
	const peerCluster clustermap.ClusterID = 7
	listener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	peer := transport.NewServer(transport.ServerConfig{Address: listener.Addr().String(), GetCluster: func() clustermap.ClusterID { return peerCluster }, Logger: slog.Default()})
	setState := func(state protocol.SiteState) {
		protocol.GetSiteState.Handle(peer, func(context.Context, *transport.Call, *clustermap.ClusterID) (*protocol.SiteState, error) {
			return &state, nil
		})
	}
	setState(protocol.SiteState{Attachment: 3, IsIssued: true})
	listVolumes := func(volumes ...protocol.SiteVolume) {
		protocol.ListSiteVolumes.Handle(peer, func(context.Context, *transport.Call, *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error) {
			return &protocol.ListSiteVolumesResponse{Volumes: volumes}, nil
		})
	}
	go func() { _ = peer.Serve(listener, nil) }()
	defer peer.Drain()

	config := smallSite
	config.MasterArguments = []string{"--peer-site-endpoints", listener.Addr().String(), "--peer-site-cluster-id", peerCluster.String()}
	config.ServerArguments = config.MasterArguments
	site := harness.Start(t, config)
	id, err := photoid.Parse(site.UploadPhotos(1)[0].ID.String())
	require.NoError(t, err)
	require.Zero(t, id.Volume&1, "the site with the higher cluster ID creates even volume IDs")

	listVolumes()
	_, err = site.TryCommand("site", "attach")
	require.ErrorContains(t, err, "still attached to an earlier peer")

	setState(protocol.SiteState{})
	listVolumes(protocol.SiteVolume{Volume: id.Volume, Origin: peerCluster})
	_, err = site.TryCommand("site", "attach")
	require.ErrorContains(t, err, "volume "+id.Volume.String()+" is from cluster "+site.ID().String())
	waitForPhase(site, protocol.SiteDetached)

	listVolumes()
	site.RunCommand("site", "attach")
	caller := transport.NewClient(transport.ClientConfig{})
	defer caller.Close()
	earlierServer := &protocol.HeartbeatRequest{Server: clustermap.Server{ID: 1, Address: site.Servers()[0].Address}}
	_, err = protocol.Heartbeat.Call(t.Context(), caller, transport.Peer{Address: site.Masters()[0].Address}, earlierServer)
	require.ErrorIs(t, err, errcode.Conflict)

	_, err = protocol.Fence.Call(t.Context(), caller, transport.Peer{Address: site.Servers()[0].Address}, &protocol.FenceRequest{Incarnation: 1})
	require.ErrorIs(t, err, errcode.InvalidArgument)

	identity, err := os.Open(filepath.Join(site.Servers()[0].Directory, "identity"))
	require.NoError(t, err)
	defer identity.Close()
	_, err = fileheader.Format{Magic: "BELLIDNT", Version: 1}.Decode(identity, &struct{}{})
	require.ErrorIs(t, err, fileheader.ErrUnsupportedVersion)

	// The peer's leader names a successor, and stops without a redirect.
	successorListener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	successor := transport.NewServer(transport.ServerConfig{Address: successorListener.Addr().String(), GetCluster: func() clustermap.ClusterID { return peerCluster }, Logger: slog.Default()})
	protocol.GetSiteState.Handle(successor, func(context.Context, *transport.Call, *clustermap.ClusterID) (*protocol.SiteState, error) {
		return &protocol.SiteState{Attachment: 1, PendingVolumeCount: 2000}, nil
	})
	go func() { _ = successor.Serve(successorListener, nil) }()
	defer successor.Drain()
	setState(protocol.SiteState{Attachment: 1, PendingVolumeCount: 1000, Masters: []string{successorListener.Addr().String()}})
	waitForSiteStatus(site, func(status *protocol.SiteStatus) bool { return status.PendingVolumeCount >= 1000 })
	peer.Drain()
	waitForSiteStatus(site, func(status *protocol.SiteStatus) bool { return status.PendingVolumeCount >= 2000 })
}
