package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ExportJournal persists a committed route, and then replies with the volume's tombstones.
// Any server answers, member or not.
var ExportJournal = transport.Method[clustermap.Route, ExportJournalResponse]{ID: 55, Name: "ExportJournal", Scope: auth.ScopeNode}

// ExportJournalResponse describes one server's files of a volume.
type ExportJournalResponse struct {
	Report VolumeReport
	// IsIntact is set if the server has a journal with no known loss of records.
	IsIntact bool
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte
}
