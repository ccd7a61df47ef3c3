package backupsync

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Summarize implements protocol.SummarizeBackup.
func (c *Coordinator) Summarize(ctx context.Context, _ *protocol.Empty) (*metadata.Summary, error) {
	var summary *metadata.Summary
	if err := c.useBackup(ctx, 0, func(ctx context.Context, opened *backup.Backup) (err error) {
		summary, err = opened.Summarize(ctx)
		return err
	}); err != nil {
		return nil, describeRefusal(err)
	}
	return summary, nil
}

// QueueRepair implements protocol.RepairBackup.
func (c *Coordinator) QueueRepair(_ context.Context, request *protocol.BackupRepair) (*protocol.Empty, error) {
	if request.Volume != 0 && c.State.Map.GetPlacement(request.Volume) == nil {
		return nil, errcode.Conflict.Errorf("this cluster has no volume %s, from which it could repair the backup", request.Volume)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.repairs == nil {
		c.repairs = map[clustermap.VolumeID]*protocol.BackupRepair{}
	}
	c.repairs[request.Volume] = request
	c.wake.Notify()
	return &protocol.Empty{}, nil
}

// takeRepairs follows each observation, so that the covered time passes no request before its repair has finished.
func (s *session) takeRepairs() {
	s.mutex.Lock()
	repairs := s.repairs
	s.repairs = nil
	s.mutex.Unlock()
	for id, repair := range repairs {
		s.repairsCommonObjects = s.repairsCommonObjects || id == 0
		if record := s.checkpoint.GetVolume(id); record.Volume == 0 || record.IsRetired {
			continue
		}
		volume := s.getPending(id)
		if !volume.isStale {
			volume.isStale, volume.coveredTime = true, s.committedLocalTime
		}
		volume.repair, volume.hasBacklog, volume.failure = repair, true, failure{}
	}
}
