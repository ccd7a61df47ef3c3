package masterstate

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func TestRemovalAndRecoveryGoldenBytes(t *testing.T) {
	entry := clustermap.Server{ID: 3}
	data, err := (&Command{
		Servers:  []Server{{Entry: entry, IsDraining: true, IsRemoved: true, IsRenewalRequested: true, MergedIncarnation: 2, IsRenewed: true}},
		Volumes:  []*lifecycle.Record{{Volume: 4}},
		Recovery: &Recovery{Version: 5, Servers: []clustermap.Server{entry}, IsConfirmed: true},
	}).Encode()
	require.NoError(t, err)
	const servers, volumes, recovery = "0381a601a20103026003f508f509f50a020bf5", "0481a10104", "15a301050281a20103026003f5"
	require.Equal(t, "01a3"+servers+volumes+recovery, hex.EncodeToString(data))
}

func TestConfirmationOfAnEarlierReleaseMergesOnlyTheServersBeforeIt(t *testing.T) {
	state, earlier, later := New(), Server{Entry: clustermap.Server{ID: 1}}, Server{Entry: clustermap.Server{ID: 2}}
	applyCommand(t, state, 1, &Command{Incarnation: 7, Servers: []Server{earlier}})
	applyCommand(t, state, 2, &Command{ConfirmedIncarnation: 7})
	applyCommand(t, state, 3, &Command{Servers: []Server{earlier, later}})
	earlier.MergedIncarnation = 7
	require.ElementsMatch(t, []Server{earlier, later}, state.ListServers())
}
