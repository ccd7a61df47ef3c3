package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/auth"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

// These methods are answered by any server that has the volume's log, member or not. They ignore tombstones.
var (
	// ListNeedles lists a log after every append in progress has finished.
	ListNeedles = transport.Method[ListNeedlesRequest, ListNeedlesResponse]{ID: 30, Name: "ListNeedles", Scope: auth.ScopeNode}
	// FetchNeedle replies with a needle record as its body. The caller verifies it.
	FetchNeedle = transport.Method[PhotoRequest, Empty]{ID: 31, Name: "FetchNeedle", Scope: auth.ScopeNode}
)

// ListNeedlesRequest names a log.
type ListNeedlesRequest struct {
	// Route is committed. The receiver persists it first, so a state other than Writable freezes the log.
	Route *clustermap.Route
}

// ListNeedlesResponse lists the needles of a log.
type ListNeedlesResponse struct {
	BootID clustermap.BootID
	// IsCaughtUp is set if the log is known to hold every acknowledged upload.
	IsCaughtUp bool
	Needles    []NeedleSummary
}

// NeedleSummary describes one needle of a log.
type NeedleSummary struct {
	_          struct{} `cbor:",toarray"`
	ID         photoid.ID
	RecordSize uint32
}
