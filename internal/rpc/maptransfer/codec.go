// Package maptransfer sends the cluster map and its changes between nodes, and to readers.
package maptransfer

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// packedDelta is a delta whose placements hold indexes into Dictionary in place of server IDs and
// incarnations. Those are random 64-bit numbers, and would be three quarters of the bytes.
type packedDelta struct {
	Delta      clustermap.Delta `cbor:"1,keyasint"`
	Dictionary []uint64         `cbor:"2,keyasint,omitempty"`
}

// Only invalid options are an error.
var deltaDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func translateIdentifiers(placement *clustermap.Placement, translate func(uint64) uint64) {
	placement.Epoch.Incarnation = translate(placement.Epoch.Incarnation)
	for _, servers := range [][]clustermap.ServerID{placement.Members[:], placement.Replicas} {
		for index, server := range servers {
			servers[index] = clustermap.ServerID(translate(uint64(server)))
		}
	}
}

func encodeDelta(delta *clustermap.Delta) ([]byte, error) {
	packed := packedDelta{Delta: *delta}
	indexes := map[uint64]uint64{}
	getIndex := func(identifier uint64) uint64 {
		index, found := indexes[identifier]
		if !found {
			index = uint64(len(packed.Dictionary))
			indexes[identifier], packed.Dictionary = index, append(packed.Dictionary, identifier)
		}
		return index
	}
	copies := make([]clustermap.Placement, len(delta.Placements))
	packed.Delta.Placements = make([]*clustermap.Placement, len(copies))
	for index, placement := range delta.Placements {
		copies[index] = *placement
		copies[index].Replicas = slices.Clone(placement.Replicas)
		translateIdentifiers(&copies[index], getIndex)
		packed.Delta.Placements[index] = &copies[index]
	}
	encoded, err := cbor.Marshal(&packed)
	if err != nil {
		return nil, err
	}
	return appendChecksum(encoded), nil
}

// appendChecksum is needed because the checksum of a frame omits its body.
func appendChecksum(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(encoded, checksum.Compute(encoded))
}

// DecodeDelta decodes the reply body of a protocol.MapMethod. The result does not refer to encoded.
func DecodeDelta(encoded []byte) (*clustermap.Delta, error) {
	size := len(encoded) - checksum.Size
	if size < 0 || checksum.Compute(encoded[:size]) != binary.BigEndian.Uint32(encoded[size:]) {
		return nil, errcode.Corrupt.Errorf("map delta of %d bytes fails its checksum", len(encoded))
	}
	var packed packedDelta
	if err := deltaDecoder.Unmarshal(encoded[:size], &packed); err != nil {
		return nil, errcode.Corrupt.Errorf("decode map delta: %v", err)
	}
	if slices.Contains(packed.Delta.Placements, nil) {
		return nil, errcode.Corrupt.Errorf("map delta has a null placement")
	}
	var err error
	getIdentifier := func(index uint64) uint64 {
		if index >= uint64(len(packed.Dictionary)) {
			err = errcode.Corrupt.Errorf("map delta has index %d in a dictionary of %d entries", index, len(packed.Dictionary))
			return 0
		}
		return packed.Dictionary[index]
	}
	for _, placement := range packed.Delta.Placements {
		if translateIdentifiers(placement, getIdentifier); err != nil {
			return nil, err
		}
	}
	return &packed.Delta, nil
}
