package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// GetCoverage is answered by the leader. It fails while the backup or the attached peer site has no covered time.
var GetCoverage = transport.Method[Empty, Coverage]{ID: 160, Name: "GetCoverage", Scope: auth.ScopeWrite}

// Coverage describes the uploads that a restore or a failover keeps. It is zero without a backup and an attached peer site.
type Coverage struct {
	// Age is that of a time before which the backup and the peer site have every acknowledged upload.
	Age time.Duration `cbor:"1,keyasint,omitempty"`
	// BackupTime is the covered time that a restore would print, or zero without a backup.
	BackupTime time.Time `cbor:"2,keyasint,omitzero"`
}
