package filedrop

import (
	"context"
	"errors"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// salvageFields is the contents of datadir.SalvageFile.
type salvageFields struct {
	Records map[clustermap.VolumeID]*protocol.SalvageRecord `cbor:"1,keyasint"`
}

// salvageRecords holds the durable salvage records of a server. A record that is lost only keeps files.
type salvageRecords struct {
	// writeMutex serializes the changes of stored, whose value is immutable.
	writeMutex sync.Mutex
	stored     atomic.Pointer[salvageFields]
}

func (r *salvageRecords) load(n *node.Node) {
	fields := &salvageFields{}
	if err := n.Directories.ReadState(datadir.SalvageFile, fields); err != nil {
		if fields = (&salvageFields{}); !errors.Is(err, os.ErrNotExist) {
			n.Logger.Warn("salvage records are unreadable, so the files of retired volumes are kept", "error", err)
		}
	}
	r.stored.Store(fields)
}

func (r *salvageRecords) getRecord(volume clustermap.VolumeID) *protocol.SalvageRecord {
	return r.stored.Load().Records[volume]
}

func (r *salvageRecords) storeRecord(directories *datadir.Set, volume clustermap.VolumeID, record *protocol.SalvageRecord) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.getRecord(volume).CoversVolume() {
		return nil
	}
	next := &salvageFields{Records: map[clustermap.VolumeID]*protocol.SalvageRecord{}}
	maps.Copy(next.Records, r.stored.Load().Records)
	next.Records[volume] = record
	if err := directories.WriteState(datadir.SalvageFile, next); err != nil {
		return err
	}
	r.stored.Store(next)
	return nil
}

func (s *Service) handleRecordSalvage(_ context.Context, _ *transport.Call, request *protocol.RecordSalvageRequest) (*protocol.Empty, error) {
	if err := s.Replicas.LoadLogs(); err != nil {
		return nil, err
	}
	report := s.BuildReport(request.Volume)
	if report.IsEmpty() {
		return nil, nil
	}
	request.Record.ExcludeFailedShards(report.Shards)
	defer s.Node.MarkChanged(request.Volume)
	return nil, s.salvages.storeRecord(s.Node.Directories, request.Volume, &request.Record)
}
