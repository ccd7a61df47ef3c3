package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// FileCheckTimeout bounds the time for which CheckFiles waits for disks and syncs.
const FileCheckTimeout = 3 * time.Second

// CheckFiles makes a server check its disks, files, syncs and links. It replies once the leader has acknowledged the
// resulting reports, and fails if a data directory has completed no check.
var CheckFiles = transport.Method[CheckFilesRequest, CheckFilesResponse]{ID: 64, Name: "CheckFiles", Scope: auth.ScopeNode}

// CheckFilesRequest describes the stop that CheckStop evaluates.
type CheckFilesRequest struct {
	// StoppedServers lists the servers whose grants count toward no sync of the check.
	StoppedServers []clustermap.ServerID `cbor:"1,keyasint,omitempty"`
	// Peers lists the servers that remain. The receiver probes its link to each.
	Peers []transport.Peer `cbor:"2,keyasint,omitempty"`
}

// CheckFilesResponse holds what no VolumeReport shows.
type CheckFilesResponse struct {
	// UnsyncedVolumes lists the volumes of which the server is a member that completes no sync without StoppedServers.
	UnsyncedVolumes []clustermap.VolumeID `cbor:"1,keyasint,omitempty"`
	// CutPeers lists those of the request's Peers that the server cannot call.
	CutPeers []clustermap.ServerID `cbor:"2,keyasint,omitempty"`
}
