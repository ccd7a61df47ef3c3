// Package backupcheck runs the verification of a whole backup, and its repair.
package backupcheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// Each concurrent volume holds one segment in memory.
	localConcurrency  = 16
	serverConcurrency = 2
	// maxAttemptCount is the number of servers in a row that may fail on a volume.
	maxAttemptCount = 8
)

// Verifier reads a backup.
type Verifier interface {
	Summarize(context.Context) (*metadata.Summary, error)
	// VerifyVolumes calls onVolume, one call at a time, with the final result of each of records.
	VerifyVolumes(ctx context.Context, checkpoint metadata.CheckpointID, records []metadata.VolumeRecord, onVolume func(clustermap.VolumeID, metadata.Verification)) error
}

type verifyFunction func(context.Context, metadata.VolumeRecord) (metadata.Verification, error)

func verifyEach(ctx context.Context, records []metadata.VolumeRecord, concurrency int, verify verifyFunction, onVolume func(clustermap.VolumeID, metadata.Verification)) error {
	var mutex sync.Mutex
	return parallel.RunUntilError(ctx, records, concurrency, func(ctx context.Context, record metadata.VolumeRecord) error {
		result, err := verify(ctx, record)
		if err != nil {
			return fmt.Errorf("verify volume %s: %w", record.Volume, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		onVolume(record.Volume, result)
		return nil
	})
}

// Local reads the backup in this process.
type Local struct{ *backup.Backup }

// VerifyVolumes implements Verifier.
func (l Local) VerifyVolumes(ctx context.Context, _ metadata.CheckpointID, records []metadata.VolumeRecord, onVolume func(clustermap.VolumeID, metadata.Verification)) error {
	return verifyEach(ctx, records, localConcurrency, func(ctx context.Context, record metadata.VolumeRecord) (metadata.Verification, error) {
		return l.VerifyVolume(ctx, record, metadata.Verification{}, backup.RunEveryStep)
	}, onVolume)
}

// Cluster has the live servers read the backup. The progress is in this process, so a volume continues on
// another server, and no master is needed meanwhile.
type Cluster struct {
	Leader *leaderclient.Client
	// Timeout bounds each request to the leader, and each probe of a server.
	Timeout time.Duration
}

func callLeader[Request, Response any](ctx context.Context, c Cluster, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return leaderclient.Call(ctx, c.Leader, method, request)
}

// Summarize implements Verifier.
func (c Cluster) Summarize(ctx context.Context) (*metadata.Summary, error) {
	return callLeader(ctx, c, protocol.SummarizeBackup, &protocol.Empty{})
}

// VerifyVolumes implements Verifier.
func (c Cluster) VerifyVolumes(ctx context.Context, checkpoint metadata.CheckpointID, records []metadata.VolumeRecord, onVolume func(clustermap.VolumeID, metadata.Verification)) error {
	status, err := callLeader(ctx, c, protocol.GetStatus, &protocol.StatusRequest{})
	if err != nil {
		return err
	}
	servers := slices.DeleteFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })
	if len(servers) == 0 {
		return errors.New("no server is live: pass --backup-url to read the backup on this machine")
	}
	// A slot is the index of a server. One that fails passes to the next server.
	slots := make(chan int, serverConcurrency*len(servers))
	for index := range cap(slots) {
		slots <- index % len(servers)
	}
	return verifyEach(ctx, records, cap(slots), func(ctx context.Context, record metadata.VolumeRecord) (metadata.Verification, error) {
		slot, request := <-slots, &protocol.VerifyBackupVolumeRequest{Checkpoint: checkpoint, Record: record}
		defer func() { slots <- slot }()
		for failureCount := 0; ; {
			server := servers[slot].Server
			result, err := c.verifyPart(ctx, server, request)
			switch {
			case err == nil && result.Cursor == "":
				return *result, nil
			case err == nil:
				request.Previous, failureCount = *result, 0
			case failureCount+1 == maxAttemptCount || ctx.Err() != nil:
				return metadata.Verification{}, fmt.Errorf("server %s: %w", server.Address, err)
			default:
				slot, failureCount = (slot+1)%len(servers), failureCount+1
			}
		}
	}, onVolume)
}

// verifyPart waits as long as server answers probes. The duration depends on the link to the store, so the server itself ends
// a call that makes no progress.
func (c Cluster) verifyPart(ctx context.Context, server clustermap.Server, request *protocol.VerifyBackupVolumeRequest) (*metadata.Verification, error) {
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(ctx, c.Timeout+protocol.BackupVerificationTimeLimit)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	probes.Go(func() {
		for wait.Sleep(ctx, protocol.BackupVerificationTimeLimit) {
			if c.Leader.GetTransport().Probe(ctx, server.Address, c.Timeout) == nil {
				recordProgress()
			}
		}
	})
	return protocol.VerifyBackupVolume.Call(ctx, c.Leader.GetTransport(), transport.NewPeer(server), request)
}

// QueueRepair asks for new copies of the damaged objects of volume, which is zero for those that belong to none.
func (c Cluster) QueueRepair(ctx context.Context, volume clustermap.VolumeID, result metadata.Verification) error {
	_, err := callLeader(ctx, c, protocol.RepairBackup, &protocol.BackupRepair{Volume: volume, DamagedNames: slices.Collect(maps.Keys(result.Damage))})
	return err
}
