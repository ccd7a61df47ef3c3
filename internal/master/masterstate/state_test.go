package masterstate

import (
	"encoding/hex"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

var testTime = time.Date(2020, 1, 2, 3, 4, 5, 6, time.UTC)

func newTestCommand() *Command {
	placement := &clustermap.Placement{Volume: 4, Epoch: clustermap.Epoch{Incarnation: 2, Counter: 1}, Replicas: []clustermap.ServerID{3}}
	placement.Members[0] = 3
	return &Command{
		Cluster: 1, Incarnation: 2,
		Servers:    []Server{{Entry: clustermap.Server{ID: 3, Address: "a:1"}, IsDraining: true}},
		Volumes:    []*lifecycle.Record{{Volume: 4, Placement: placement, Intents: []lifecycle.Intent{{Operation: 5, Kind: protocol.OperationSeal}}}},
		Operations: []Operation{{ID: 5, Kind: protocol.OperationSeal, PendingCount: 1}},
		Events:     []protocol.Event{{Time: testTime, Kind: "seal", Reason: "\xff"}},
	}
}

func applyCommand(t *testing.T, state *State, index uint64, command *Command) {
	data, err := command.Encode()
	require.NoError(t, err)
	state.Apply(&raft.Log{Index: index, Data: data})
}

func TestCommandGoldenBytes(t *testing.T) {
	data, err := newTestCommand().Encode()
	require.NoError(t, err)
	const expected = "01a6010102020381a201a201030263613a3103f50481a3010402a4010402a201020201058e03000000000000000000000000" +
		"000881030381a2010502647365616c0581a3010502647365616c06010681a46474696d65781e323032302d30312d30325430" +
		"333a30343a30352e3030303030303030365a646b696e64647365616c676d6573736167656066726561736f6e61ff"
	assert.Equal(t, expected, hex.EncodeToString(data))
}

func TestSnapshotRestoresEverything(t *testing.T) {
	state, restored, store := New(), New(), raft.NewInmemSnapshotStore()
	applyCommand(t, state, 9, newTestCommand())
	snapshot, err := state.Snapshot()
	require.NoError(t, err)
	sink, err := store.Create(raft.SnapshotVersionMax, 9, 1, raft.Configuration{}, 1, nil)
	require.NoError(t, err)
	require.NoError(t, snapshot.Persist(sink))
	_, source, err := store.Open(sink.ID())
	require.NoError(t, err)
	require.NoError(t, restored.Restore(source))
	assert.Equal(t, state.contents, restored.contents)
	assert.Equal(t, state.Map.GetSnapshot(), restored.Map.GetSnapshot())
	assert.Equal(t, Load{SlotCount: 1, DataSlotCount: 1, ReplicaCount: 1, LogCount: 1}, restored.GetLoad(3))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	require.ErrorContains(t, New().Restore(io.NopCloser(strings.NewReader("\x03\xa0"))), "format version")
}

func TestOnlyCommandsThatVersion1CannotApplyAreRestricted(t *testing.T) {
	for _, test := range []struct {
		command  Command
		expected bool
	}{
		{Command{Operations: []Operation{{Kind: protocol.OperationDrain}}, JobSharePercent: 50}, false},
		{Command{Volumes: []*lifecycle.Record{{Intents: []lifecycle.Intent{{Kind: protocol.OperationSeal}}}}}, false},
		{Command{Operations: []Operation{{Kind: protocol.OperationConfirmServers}}}, true},
		{Command{Volumes: []*lifecycle.Record{{Intents: []lifecycle.Intent{{Kind: protocol.OperationRestore}}}}}, true},
		{Command{Attachment: 1}, true},
	} {
		data, err := test.command.Encode()
		require.NoError(t, err)
		assert.Equal(t, test.expected, IsRestricted(data), "%+v", test.command)
		_, err = decodeCommand(data)
		require.NoError(t, err)
	}
}

func TestRecordWithoutAPlacementLeavesTheMap(t *testing.T) {
	state := New()
	applyCommand(t, state, 1, newTestCommand())
	applyCommand(t, state, 2, &Command{Volumes: []*lifecycle.Record{{Volume: 4}}})
	assert.Equal(t, &lifecycle.Record{Volume: 4, Placement: state.Map.GetPlacement(4)}, state.GetRecord(4))
	assert.Equal(t, clustermap.Cursor{Incarnation: 2, Revision: 1}, state.Map.Cursor())
}

func TestEventsAndFinishedOperationsAreBounded(t *testing.T) {
	state, command := New(), newTestCommand()
	for index := range 2 * MaxEventCount {
		command.Events = append(command.Events, protocol.Event{Volume: clustermap.VolumeID(index + 1)})
		command.Operations = append(command.Operations, Operation{ID: uint64(index + 10), EndTime: testTime.Add(time.Duration(index))})
	}
	applyCommand(t, state, 1, command)
	events := state.ListEvents(2 * MaxEventCount)
	assert.Len(t, events, MaxEventCount)
	assert.EqualValues(t, 2*MaxEventCount, events[0].Volume)
	assert.Less(t, len(state.operations), 2*maxFinishedOperationCount)
	assert.Contains(t, state.operations, uint64(5))
}
