package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// GetBootID is the call with which a server executes a Probe.
var GetBootID = transport.Method[Empty, clustermap.BootID]{ID: 58, Name: "GetBootID", Scope: auth.ScopeNode}

// Echo returns its request. It tests whether a link carries large packets in both directions.
var Echo = transport.Method[[]byte, []byte]{ID: 59, Name: "Echo", Scope: auth.ScopeNode, SkipsFailureMark: true}

// MaxLinkProbeCount bounds the pooled probes in one heartbeat response, and those that a witness runs at a time.
const MaxLinkProbeCount = 64

// Probe asks the receiver of a heartbeat response, the witness, to call Target.
type Probe struct {
	Target transport.Peer `cbor:"1,keyasint"`
	// RequestTime is on the leader's clock, relative to the start of its term.
	RequestTime time.Duration `cbor:"2,keyasint"`
	// IsPooled selects a probe of the link alone, which needs no new connection and is no vote on Target.
	IsPooled bool `cbor:"5,keyasint,omitempty"`
}

// ProbeResult is sent once, in the witness's next heartbeat.
type ProbeResult struct {
	Probe
	// Failure is empty if Target is reachable.
	Failure string `cbor:"3,keyasint,omitempty"`
	// BootID is zero if Target is too slow for a new connection, but answers on existing ones.
	BootID clustermap.BootID `cbor:"4,keyasint,omitempty"`
	// IsInconclusive is set if a pooled probe has timed out on a Target that is slow.
	IsInconclusive bool `cbor:"6,keyasint,omitempty"`
}

// LinkVerdict is what the leader knows of the links from one server to the others. The server keeps it for the next leader.
type LinkVerdict struct {
	// CutPeers is sorted, and Failure is that of the last probe of any of them.
	CutPeers []clustermap.ServerID `cbor:"1,keyasint,omitempty"`
	Failure  string                `cbor:"2,keyasint,omitempty"`
	// IsComplete is set once the server has probed every live peer since its start.
	IsComplete bool `cbor:"3,keyasint,omitempty"`
}

// ServerFault is why a server is unusable. A usable server, also called live, has none.
type ServerFault string

const (
	// FaultDown means that the leader gets no heartbeats.
	FaultDown ServerFault = "down"
	// FaultUnreachable means that the peers cannot connect to the server.
	FaultUnreachable ServerFault = "unreachable"
	// FaultIsolated means that the server cannot connect to its peers, and so completes no sync and no shard.
	FaultIsolated ServerFault = "isolated"
	// FaultUnwritable means that the server has no data directory in service.
	FaultUnwritable ServerFault = "unwritable"
)

// ServerFaults lists every fault.
var ServerFaults = []ServerFault{FaultDown, FaultUnreachable, FaultIsolated, FaultUnwritable}
