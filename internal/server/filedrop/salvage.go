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
	fields := &salvageFields{Records: map[clustermap.VolumeID]*protocol.SalvageRecord{}}
	copies := datadir.DecodeInitialCopies[salvageFields](n.Directories, datadir.SalvageFile)
	for _, stored := range copies {
		for volume, record := range stored.Records {
			record.HasDamagedLog = record.HasDamagedLog || !record.IsLogChecked
			fields.Records[volume] = fields.Records[volume].MergeCopy(record)
		}
	}
	if len(copies) > 1 {
		if err := n.Directories.WriteState(datadir.SalvageFile, fields); err != nil {
			n.Logger.Warn("cannot persist the merged salvage records", "error", err)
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
	if current := r.getRecord(volume); current.CoversVolume() && !record.FenceEpoch.IsAfter(current.FenceEpoch) {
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

func (s *Service) waitUntilFenced(ctx context.Context, volume clustermap.VolumeID) error {
	const timeout, interval = 5 * time.Second, 20 * time.Millisecond
	return wait.Retry(ctx, timeout, interval, func() (shouldRetry bool, err error) {
		if placement := s.Members.GetPlacement(volume); placement != nil && !placement.IsFenced() {
			return true, errcode.Unavailable.Errorf("server %s has not persisted the retirement of volume %s", s.Node.ID, volume)
		}
		return false, nil
	})
}

func (s *Service) handleRecordSalvage(ctx context.Context, _ *transport.Call, request *protocol.RecordSalvageRequest) (*protocol.Empty, error) {
	if err := s.Replicas.LoadLogs(); err != nil {
		return nil, err
	}
	report := s.BuildReport(request.Volume)
	if report.IsEmpty() {
		return nil, nil
	}
	if !request.Record.CoversAll && request.BootID != 0 && request.BootID != s.Node.BootID {
		return nil, errcode.Unavailable.Errorf("server %s has restarted during the salvage, and may now be able to read the lost photos", s.Node.ID)
	}
	if placement := s.Members.GetPlacement(request.Volume); placement != nil && placement.Generation != 0 {
		request.Record.IsLocal = false
	} else if placement != nil {
		// The record must not cover an upload that this server can still acknowledge.
		if err := s.waitUntilFenced(ctx, request.Volume); err != nil {
			return nil, err
		}
	}
	request.Record.ExcludeFailedShards(report.Shards)
	request.Record.IsLogChecked, request.Record.HasDamagedLog = true, report.Replica != nil && report.Replica.IsDamaged
	defer s.Node.MarkChanged(request.Volume)
	return nil, s.salvages.storeRecord(s.Node.Directories, request.Volume, &request.Record)
}
