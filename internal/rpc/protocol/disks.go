package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// FindServer asks the leader for the server with an ID or an address.
var FindServer = transport.Method[string, transport.Peer]{ID: 113, Name: "FindServer", Scope: auth.ScopeAdmin}

// The operator methods of a server. A request is the path of a directory, and each may be repeated.
var (
	// ListDisks describes the directories, the drained ones too. A path that is not empty selects one.
	ListDisks = transport.Method[string, []DiskStatus]{ID: 110, Name: "ListDisks", Scope: auth.ScopeAdmin}
	// AddDisk puts an empty directory into service, or cancels the drain of one.
	AddDisk = transport.Method[string, DiskStatus]{ID: 111, Name: "AddDisk", Scope: auth.ScopeAdmin}
	// DrainDisk starts to move the files of a directory to the server's others.
	DrainDisk = transport.Method[string, DiskStatus]{ID: 112, Name: "DrainDisk", Scope: auth.ScopeAdmin}
)

// DiskState is the state of a directory.
type DiskState string

// The values of DiskState.
const (
	DiskActive DiskState = "active"
	// DiskFilling is active, and takes shards from the server's fuller disks.
	DiskFilling  DiskState = "filling"
	DiskDraining DiskState = "draining"
	DiskDrained  DiskState = "drained"
	DiskFailed   DiskState = "failed"
)

// DiskStatus describes one directory of a server.
type DiskStatus struct {
	Path string `json:"path"`
	// Role is "data" or "log".
	Role  string    `json:"role"`
	State DiskState `json:"state"`
	RawSpace
	ShardCount   int   `json:"shards"`
	ShardBytes   int64 `json:"shard_bytes"`
	LogCount     int   `json:"logs"`
	IOErrorCount int64 `json:"io_errors"`
	IsStalled    bool  `json:"stalled"`
	// LogVolumes has the volumes of the LogCount logs.
	LogVolumes []clustermap.VolumeID `json:"log_volumes,omitempty"`
	// Reason is why the directory has failed, or what its drain or fill waits for.
	Reason string `json:"reason,omitempty"`
	// IsBlocked is set if the drain or fill has been unable to continue for a while. The server keeps trying.
	IsBlocked bool `json:"blocked,omitempty"`
}
