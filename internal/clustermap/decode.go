package clustermap

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// UnmarshalCBOR refuses an unknown state, so that no message or file can carry one to a decision.
func (s *State) UnmarshalCBOR(encoded []byte) error {
	var value uint8
	if err := cbor.Unmarshal(encoded, &value); err != nil {
		return err
	}
	if int(value) >= len(stateNames) {
		return fmt.Errorf("invalid volume state %d: expected 0 to %d", value, len(stateNames)-1)
	}
	*s = State(value)
	return nil
}
