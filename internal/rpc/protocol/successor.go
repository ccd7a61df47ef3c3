package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// RunProbe makes a server probe another one, for a superseded boot that may have no path to its successor.
var RunProbe = transport.Method[Probe, ProbeResult]{ID: 76, Name: "RunProbe", Scope: auth.ScopeNode, SkipsFailureMark: true}
