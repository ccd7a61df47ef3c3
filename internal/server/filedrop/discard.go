package filedrop

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// discardFields is the contents of datadir.SalvageFile.
type discardFields struct {
	Records map[clustermap.VolumeID]*protocol.DiscardRecord `cbor:"1,keyasint"`
}

// discardRecords holds the durable discard records of a server. A record that is lost only keeps files.
type discardRecords struct {
	// writeMutex serializes the changes of stored, whose value is immutable.
	writeMutex sync.Mutex
	stored     atomic.Pointer[discardFields]
}

func (r *discardRecords) load(n *node.Node) {
	fields := &discardFields{Records: map[clustermap.VolumeID]*protocol.DiscardRecord{}}
	copies := datadir.DecodeInitialCopies[discardFields](n.Directories, datadir.SalvageFile)
	for _, stored := range copies {
		for volume, record := range stored.Records {
			fields.Records[volume] = fields.Records[volume].SelectLater(record)
		}
	}
	if len(copies) > 1 {
		if err := n.Directories.WriteState(datadir.SalvageFile, fields); err != nil {
			n.Logger.Warn("cannot persist the merged discard records", "error", err)
		}
	}
	r.stored.Store(fields)
}

func (r *discardRecords) getRecord(volume clustermap.VolumeID) *protocol.DiscardRecord {
	return r.stored.Load().Records[volume]
}

func (r *discardRecords) storeRecord(directories *datadir.Set, volume clustermap.VolumeID, record *protocol.DiscardRecord) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if current := r.getRecord(volume); current.SelectLater(record) == current {
		return nil
	}
	next := &discardFields{Records: map[clustermap.VolumeID]*protocol.DiscardRecord{}}
	maps.Copy(next.Records, r.stored.Load().Records)
	next.Records[volume] = record
	if err := directories.WriteState(datadir.SalvageFile, next); err != nil {
		return err
	}
	r.stored.Store(next)
	return nil
}

func (s *Service) waitUntilFenced(ctx context.Context, volume clustermap.VolumeID) error {
	const timeout, interval = 5 * time.Second, 20 * time.Millisecond
	return wait.Retry(ctx, timeout, interval, func() (shouldRetry bool, err error) {
		if placement := s.Members.GetPlacement(volume); placement != nil && !placement.IsFenced() {
			return true, errcode.Unavailable.Errorf("server %s has not persisted the retirement of volume %s", s.Node.ID, volume)
		}
		return false, nil
	})
}

func (s *Service) handleRecordDiscard(ctx context.Context, _ *transport.Call, request *protocol.RecordDiscardRequest) (*protocol.Empty, error) {
	if err := s.Replicas.LoadLogs(); err != nil {
		return nil, err
	}
	if report := s.BuildReport(request.Volume); report.IsEmpty() {
		return nil, nil
	}
	if placement := s.Members.GetPlacement(request.Volume); placement != nil && placement.Generation != 0 {
		request.Record.IsLocal = false
	} else if placement != nil {
		// The record must not cover an upload that this server can still acknowledge.
		if err := s.waitUntilFenced(ctx, request.Volume); err != nil {
			return nil, err
		}
	}
	defer s.Node.MarkChanged(request.Volume)
	return nil, s.discards.storeRecord(s.Node.Directories, request.Volume, &request.Record)
}
