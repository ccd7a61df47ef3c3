package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// UploadPermits replaces all upload permits of a server.
type UploadPermits struct {
	// Token is random and nonzero. The server returns it in HeartbeatRequest.PermitToken.
	Token uint64 `cbor:"1,keyasint"`
	// Durations holds the lifetime of each permit, from the time at which the server sent the heartbeat.
	Durations map[clustermap.VolumeID]time.Duration `cbor:"2,keyasint,omitempty"`
}
