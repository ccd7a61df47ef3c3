package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The methods by which masters and servers share their path to the leader.
var (
	// FindProxy returns a node that reaches the leader: the callee, or the proxy that the callee uses.
	FindProxy = transport.Method[Empty, transport.Peer]{ID: 73, Name: "FindProxy", Scope: auth.ScopeNode, SkipsFailureMark: true}
	// ForwardHeartbeat is Heartbeat from a server to its proxy, and from there to the leader.
	ForwardHeartbeat = transport.Method[ForwardedHeartbeat, HeartbeatResponse]{ID: 74, Name: "ForwardHeartbeat", Scope: auth.ScopeNode}
)

// ForwardedHeartbeat is the request of ForwardHeartbeat.
type ForwardedHeartbeat struct {
	Heartbeat HeartbeatRequest `cbor:"1,keyasint"`
	// Proxy is the address of the proxy. Only the request to the leader has it, and that is not forwarded again.
	Proxy string `cbor:"2,keyasint,omitempty"`
	// IsRelayed is set by a master that reaches no leader, in its request to a master that does. That one relays it no further.
	IsRelayed bool `cbor:"3,keyasint,omitempty"`
}
