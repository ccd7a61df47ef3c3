package protocol

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// UnmarshalCBOR refuses an unknown kind.
func (k *JobKind) UnmarshalCBOR(encoded []byte) error {
	return decodeEnum(k, encoded, JobEncode, JobCopy, JobRebuild, JobScrub, JobCheckReplica, JobCheckRetained, JobBackup, JobMergeJournals, JobCompareWithPeer)
}

// UnmarshalCBOR refuses an unknown kind.
func (k *OperationKind) UnmarshalCBOR(encoded []byte) error {
	return decodeEnum(k, encoded, OperationSeal, OperationMove, OperationRebalance, OperationDrain, OperationScrub, OperationCompact,
		OperationSalvage, OperationRetire, OperationAcknowledge, OperationCancelDrain, operationFinishSalvage, OperationRestore, OperationConfirmServers, OperationAcceptRollback)
}

// UnmarshalCBOR refuses an unknown health.
func (h *Health) UnmarshalCBOR(encoded []byte) error {
	return decodeEnum(h, encoded, Healthy, Incomplete, Degraded, Unreadable)
}

// UnmarshalCBOR refuses an unknown fault.
func (f *ServerFault) UnmarshalCBOR(encoded []byte) error {
	return decodeEnum(f, encoded, ServerFaults...)
}

// UnmarshalCBOR refuses an unknown role.
func (r *MasterRole) UnmarshalCBOR(encoded []byte) error {
	return decodeEnum(r, encoded, RoleLeader, RoleFollower, RoleCatchingUp, RoleDown)
}

// decodeEnum also accepts the empty string, which is the encoding of an unset field and selects no action.
func decodeEnum[Enum ~string](target *Enum, encoded []byte, known ...Enum) error {
	var value string
	if err := cbor.Unmarshal(encoded, &value); err != nil {
		return err
	}
	if value != "" && !slices.Contains(known, Enum(value)) {
		return fmt.Errorf("invalid %T %q: expected one of %v", *target, value, known)
	}
	*target = Enum(value)
	return nil
}
