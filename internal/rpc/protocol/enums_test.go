package protocol

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func reencodeMessage[Message any](t *testing.T, message Message) error {
	encoded, err := cbor.Marshal(message)
	require.NoError(t, err)
	var decoded Message
	if err = cbor.Unmarshal(encoded, &decoded); err == nil {
		require.Equal(t, message, decoded)
	}
	return err
}

func TestUnknownEnumValuesFailToDecode(t *testing.T) {
	for value := range 256 {
		state := clustermap.State(value)
		err := reencodeMessage(t, DropOrder{Order: Order{Route: &clustermap.Route{Placement: &clustermap.Placement{State: state}}}})
		require.Equal(t, state > clustermap.Retired, err != nil, "state %d: %v", value, err)
	}
	require.NoError(t, reencodeMessage(t, Job{Kind: JobCheckRetained}))
	require.ErrorContains(t, reencodeMessage(t, Job{Kind: "encodd"}), `invalid protocol.JobKind "encodd"`)
	require.NoError(t, reencodeMessage(t, Operation{Kind: operationFinishSalvage}))
	require.ErrorContains(t, reencodeMessage(t, Operation{Kind: "retird"}), `invalid protocol.OperationKind "retird"`)
	require.NoError(t, reencodeMessage(t, FaultIsolated))
	require.ErrorContains(t, reencodeMessage(t, ServerFault("dowm")), `invalid protocol.ServerFault "dowm"`)
	require.NoError(t, reencodeMessage(t, FaultIsolated))
	require.Error(t, reencodeMessage(t, ServerFault("isolatee")))
	require.NoError(t, reencodeMessage(t, RoleCatchingUp))
	require.Error(t, reencodeMessage(t, MasterRole("leades")))
	require.NoError(t, reencodeMessage(t, VolumeStatus{Health: Degraded}))
	require.ErrorContains(t, reencodeMessage(t, VolumeStatus{Health: "healthx"}), `invalid protocol.Health "healthx"`)
}
