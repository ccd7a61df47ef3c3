package shard

import (
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const nameFormat = "%08x-%016x-%02d-%016x.shard"

// Name identifies a shard file, even one whose header is damaged.
type Name struct {
	Volume     clustermap.VolumeID
	Generation clustermap.Generation
	ShardIndex int
	// InstallID is not in the header, so that a rename renews it.
	InstallID clustermap.InstallID
}

// ParseName decodes a file name. isValid is false for any name that Name.String does not return.
func ParseName(text string) (name Name, isValid bool) {
	_, err := fmt.Sscanf(text, nameFormat, &name.Volume, &name.Generation, &name.ShardIndex, &name.InstallID)
	return name, err == nil && name.String() == text && name.ShardIndex >= 0 && name.ShardIndex < clustermap.ShardCount
}

// String returns the file name.
func (n Name) String() string {
	return fmt.Sprintf(nameFormat, uint32(n.Volume), uint64(n.Generation), n.ShardIndex, uint64(n.InstallID))
}

// GetName returns the name of the copy installID of the shard.
func (h *Header) GetName(installID clustermap.InstallID) Name {
	return Name{Volume: h.Volume, Generation: h.Generation, ShardIndex: h.ShardIndex, InstallID: installID}
}
