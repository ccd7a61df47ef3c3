package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestReplyIsRefusedIfTheCallerLearnedOfALaterBootDuringTheCall(t *testing.T) {
	addressBook := clustermap.NewMap()
	addressBook.MergeServers(clustermap.Server{ID: 1, Version: 5})
	client := newTestClient(t, ClientConfig{CheckBoot: addressBook.CheckBoot})
	server := startServer(t, ServerConfig{ID: 1, GetBoot: func() (uint64, bool) { return 5, false }})
	server.peer.ID = 1
	require.NoError(t, server.callEcho(t.Context(), client))
	unblock, result := server.startBlockedCall(t.Context(), client, Body{})
	addressBook.MergeServers(clustermap.Server{ID: 1, Version: 6})
	close(unblock)
	require.ErrorIs(t, <-result, errcode.Unreachable)
}

func TestSupersededServerAnswersOnlyRequestsForAnyNode(t *testing.T) {

	client := newTestClient(t, ClientConfig{})
	server := startServer(t, ServerConfig{ID: 1, GetBoot: func() (uint64, bool) { return 5, true }})
	require.NoError(t, server.callEcho(t.Context(), client))
	server.peer.ID = 1
	require.ErrorIs(t, server.callEcho(t.Context(), client), errcode.WrongServer)
}
