package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ReportStartFailure tells the leader that a server has no usable data directory. It starts no boot, so it
// supersedes no other process of that server. Other masters reply errcode.NotLeader.
var ReportStartFailure = transport.Method[StartFailure, Empty]{ID: 77, Name: "ReportStartFailure", Scope: auth.ScopeNode}

// StartFailure names a server by its advertised address, because its ID is in its directories.
type StartFailure struct {
	Address string `cbor:"1,keyasint"`
	// Directory is the path of its first data directory, which may be intact.
	Directory string `cbor:"2,keyasint"`
	// Reason is the error of the start. Servers of 8072b2b send none.
	Reason string `cbor:"3,keyasint,omitempty"`
}
