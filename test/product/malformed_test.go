package product_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var unusualValues = []any{
	nil, true, 0, -1, 15, math.MinInt64, math.MaxInt64, math.MaxUint32, "", "\xff", []byte{1}, []any{nil}, map[string]any{"Key": math.MaxUint32},
}

// mutateMessage returns a copy of a decoded CBOR message in which some fields have unusual values.
func mutateMessage(random *rand.Rand, message any) any {
	if random.IntN(6) == 0 {
		return unusualValues[random.IntN(len(unusualValues))]
	}
	fields, isMap := message.(map[any]any)
	if !isMap {
		return message
	}
	mutated := map[any]any{}
	for key := range uint64(8) {
		if value := mutateMessage(random, fields[key]); value != nil {
			mutated[key] = value
		}
	}
	return mutated
}

var unusualIntegers = []int64{0, 1, 7, 13, 14, 255, -1, math.MaxInt32, math.MaxUint32, 1 << 40, math.MaxInt64, math.MinInt64}

// integerMessage is any compact message. An integer below 128 is also one byte of a string.
type integerMessage []int64

func (m *integerMessage) CodeFields(coder *transport.FieldCoder) {
	for index := range *m {
		transport.CodeInteger(coder, &(*m)[index])
	}
}

// mutateFields returns a copy of m in which at least one field has an unusual value.
func (m *integerMessage) mutateFields(random *rand.Rand) integerMessage {
	mutated := slices.Clone(*m)
	for range 1 + random.IntN(3) {
		mutated[random.IntN(len(mutated))] = unusualIntegers[random.IntN(len(unusualIntegers))]
	}
	return mutated
}

func requireHarmless(t *testing.T, err error, methodID uint8, request any) {
	t.Helper()
	for _, code := range []errcode.Code{errcode.Internal, errcode.Unreachable, errcode.Corrupt} {
		require.NotErrorIs(t, err, code, "method %d, request %v", methodID, request)
	}
}

func TestMalformedClientRequestsCauseNoPanicAndNoDamage(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{}, 20)
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	id, err := photoid.Parse(photos[0].ID.String())
	require.NoError(t, err)
	location, err := protocol.Stat.Call(t.Context(), connections, transport.Peer{Address: cluster.ListMembers(photos[0])[0].Address}, &protocol.PhotoRequest{ID: id})
	require.NoError(t, err)
	for methodID, request := range map[uint8]any{
		protocol.Stat.ID:             protocol.PhotoRequest{ID: id},
		protocol.ReportCorruption.ID: protocol.PhotoRequest{ID: id},
		protocol.DeleteBatch.ID:      protocol.DeleteBatchRequest{IDs: []photoid.ID{{Volume: id.Volume, Key: id.Key, Checksum: id.Checksum}}},
		protocol.Upload.ID:           protocol.UploadRequest{Volume: id.Volume, ContentType: "image/png"},
		protocol.CancelUpload.ID:     protocol.CancelUploadRequest{ID: photoid.ID{Volume: id.Volume, Checksum: id.Checksum}, RecordSize: 1},
		protocol.Lookup.ID:           protocol.LookupRequest{Volume: id.Volume},
		protocol.GetMap.ID:           protocol.Empty{},
		protocol.ReadShare.ID:        protocol.ReadShareRequest{ID: id, ShardIndexes: [...]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}},
	} {
		encoded, err := cbor.Marshal(request)
		require.NoError(t, err)
		var message any
		require.NoError(t, cbor.Unmarshal(encoded, &message))
		random, method := rand.New(rand.NewPCG(1, uint64(methodID))), transport.Method[any, any]{ID: methodID}
		for _, server := range cluster.Servers() {
			for range 50 {
				mutated := mutateMessage(random, message)
				_, err := method.Call(t.Context(), connections, transport.Peer{Address: server.Address}, &mutated)
				requireHarmless(t, err, methodID, mutated)
			}
		}
	}
	idFields := integerMessage{int64(id.Volume), int64(id.Key), int64(id.Cookie), int64(id.Checksum)}
	for methodID, fields := range map[uint8]integerMessage{
		protocol.Read.ID:      {0, 0, 0, 1, 1, 0, 1, 'a'}, // It has one known source, with no ID and the address "a".
		protocol.ReadRange.ID: {0, int64(location.Generation), location.Offset, int64(location.RecordSize), 1},
	} {
		random, valid := rand.New(rand.NewPCG(1, uint64(methodID))), slices.Concat(idFields, fields)
		for _, server := range cluster.Servers() {
			sendRequest := func(request integerMessage) (err error) {
				peer := transport.Peer{Address: server.Address}
				if methodID == protocol.Read.ID {
					_, err = transport.Method[integerMessage, protocol.ReadResponse]{ID: methodID}.Call(t.Context(), connections, peer, &request)
				} else {
					_, err = transport.Method[integerMessage, protocol.ReadRangeResponse]{ID: methodID}.Call(t.Context(), connections, peer, &request)
				}
				return err
			}
			require.NotErrorIs(t, sendRequest(valid), errcode.InvalidArgument, "the fields of method %d have changed, so no mutation reaches its handler", methodID)
			for range 100 {
				mutated := valid.mutateFields(random)
				requireHarmless(t, sendRequest(mutated), methodID, mutated)
			}
		}
	}
	cluster.VerifyPhotos(cluster.Servers()...)
	require.Contains(t, cluster.RunCommand("status"), "HEALTHY")
}
