package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// GetBootID is the call with which a server executes a Probe.
var GetBootID = transport.Method[Empty, clustermap.BootID]{ID: 58, Name: "GetBootID", Scope: auth.ScopeNode}

// Probe asks the receiver of a heartbeat response, the witness, to open a new connection to Target.
type Probe struct {
	Target transport.Peer `cbor:"1,keyasint"`
	// RequestTime is on the leader's clock, relative to the start of its term.
	RequestTime time.Duration `cbor:"2,keyasint"`
}

// ProbeResult is sent once, in the witness's next heartbeat.
type ProbeResult struct {
	Probe
	// Failure is empty if Target is reachable.
	Failure string `cbor:"3,keyasint,omitempty"`
	// BootID is zero if Target is too slow for a new connection, but answers on existing ones.
	BootID clustermap.BootID `cbor:"4,keyasint,omitempty"`
}

// ServerFault is why a server is unusable. A usable server, also called live, has none.
type ServerFault string

const (
	// FaultDown means that the leader gets no heartbeats.
	FaultDown ServerFault = "down"
	// FaultUnreachable means that the peers cannot connect to the server.
	FaultUnreachable ServerFault = "unreachable"
	// FaultIsolated means that the server cannot connect to its peers, and so gets no lease and no shard.
	FaultIsolated ServerFault = "isolated"
	// FaultUnwritable means that the server has no data directory in service.
	FaultUnwritable ServerFault = "unwritable"
)

// ServerFaults lists every fault.
var ServerFaults = []ServerFault{FaultDown, FaultUnreachable, FaultIsolated, FaultUnwritable}
