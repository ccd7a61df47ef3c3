// Package transport implements the binary RPC protocol and shares one port between it, HTTP and Raft.
package transport

import (
	"github.com/bellhaven-photos/bellstore/internal/auth"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/vfs"
)

// Method declares one RPC. Request and Response travel as CBOR, each followed by an optional raw body.
type Method[Request, Response any] struct {
	// ID is the method's number on the wire. Zero is the transport's own probe.
	ID    uint8
	Name  string
	Scope auth.Scope
}

// Peer is the destination of a call.
type Peer struct {
	Address string
	// ID, if nonzero, makes any other server on Address reply errcode.WrongServer.
	ID clustermap.ServerID
}

// Body is the raw payload of an outgoing message: Parts in order, then Section.
type Body struct {
	Parts [][]byte
	// Section is sent with sendfile on a plain TCP connection.
	Section vfs.Section
	// Release, if set, is called once when the transport no longer needs the body, sent or not.
	Release func()
}
