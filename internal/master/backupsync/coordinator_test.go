package backupsync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// fakeCluster has sealed volumes on the same 14 servers. Its jobs write only empty catalogs.
type fakeCluster struct {
	Scheduler
	coordinator *Coordinator
	// stopCoordinator returns once Run has.
	stopCoordinator func()

	mutex   sync.Mutex
	reports map[clustermap.VolumeID][]lifecycle.Report
	changed map[clustermap.VolumeID]bool
	losses  map[clustermap.VolumeID]lifecycle.Assessment
	// frozenTime, unless zero, is the time of the last report of the first server.
	frozenTime   time.Time
	volumeSetErr error
	clockOffset  time.Duration
	getMirrorLag func() protocol.MirrorLag
	jobDuration  func(*lifecycle.Job) time.Duration
	failsJob     func(*lifecycle.Job) bool
	// hasOtherStore makes the jobs succeed without a write to the store of the coordinator.
	hasOtherStore bool
	visitCount    int
	// onTransfer is that of the last job.
	onTransfer func(int64)
	jobs       []protocol.BackupJob
}

// runCluster calls test under the fake clock, once the coordinator has started.
func runCluster(t *testing.T, volumeCount int, test func(*testing.T, *fakeCluster)) {
	location := objectstore.Directory(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		state := masterstate.New()
		require.NoError(t, backup.Initialize(t.Context(), location, state.Cluster()))
		c := &fakeCluster{
			reports: map[clustermap.VolumeID][]lifecycle.Report{}, changed: map[clustermap.VolumeID]bool{}, losses: map[clustermap.VolumeID]lifecycle.Assessment{},
			jobDuration: func(*lifecycle.Job) time.Duration { return time.Second }, failsJob: func(*lifecycle.Job) bool { return false },
		}
		for volume := range clustermap.VolumeID(volumeCount) {
			placement := &clustermap.Placement{Volume: volume + 1, Epoch: clustermap.Epoch{Counter: 1}, State: clustermap.Sealed, Generation: 1}
			for slot := range placement.Members {
				placement.Members[slot] = clustermap.ServerID(slot + 1)
				report := protocol.VolumeReport{SyncedEpoch: placement.Epoch, JournalDigest: 1}
				c.reports[volume+1] = append(c.reports[volume+1], lifecycle.Report{Server: placement.Members[slot], VolumeReport: report})
			}
			state.Map.MergeRoute(&clustermap.Route{Placement: placement})
		}
		c.startCoordinator(t, Config{
			Location: location, MaxGarbageAge: 10 * time.Minute, State: state, Scheduler: c,
			VerifyLeader: func(context.Context) error { return nil }, Logger: slog.New(slog.DiscardHandler), GetMirrorStatus: c.getMirrorStatus,
		})
		test(t, c)
	})
}

func (c *fakeCluster) startCoordinator(t *testing.T, config Config) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c.coordinator, c.stopCoordinator = New(config), func() { cancel(); running.Wait() }
	running.Go(func() { c.coordinator.Run(ctx) })
}

// changeLeader calls change while no coordinator runs.
func (c *fakeCluster) changeLeader(t *testing.T, change func()) {
	c.stopCoordinator()
	change()
	c.startCoordinator(t, c.coordinator.Config)
}

func (c *fakeCluster) getMirrorStatus() *protocol.MirrorStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &protocol.MirrorStatus{Inbound: c.getMirrorLag()}
}

func (c *fakeCluster) flushBackup(t *testing.T) (response *protocol.FlushBackupResponse) {
	for response = new(protocol.FlushBackupResponse); !response.IsCovered && response.Failure == ""; {
		var err error
		response, err = c.coordinator.Flush(t.Context(), &response.Point)
		require.NoError(t, err)
	}
	return response
}

func (c *fakeCluster) edit(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// deletePhoto changes the journals of a quorum, without the first server.
func (c *fakeCluster) deletePhoto(volume clustermap.VolumeID) {
	c.edit(func() {
		for slot := clustermap.ParityShardCount; slot < clustermap.ShardCount; slot++ {
			c.reports[volume][slot].JournalDigest++
		}
		c.changed[volume] = true
	})
}

func (c *fakeCluster) getCoveredTime() time.Time { return c.coordinator.GetStatus().CoveredTime }

func (c *fakeCluster) takeJobs() (jobs []protocol.BackupJob, visitCount int) {
	c.edit(func() { jobs, visitCount, c.jobs, c.visitCount = c.jobs, c.visitCount, nil, 0 })
	return jobs, visitCount
}

func (c *fakeCluster) WaitUntilSettled(ctx context.Context) error { return ctx.Err() }
func (c *fakeCluster) CommitBackup(string, metadata.ID) error     { return nil }

func (c *fakeCluster) GetClockOffset() (offset time.Duration) {
	c.edit(func() { offset = c.clockOffset })
	return offset
}

func (c *fakeCluster) CheckVolumeSet() (err error) {
	c.edit(func() { err = c.volumeSetErr })
	return err
}

func (c *fakeCluster) TakeChangedVolumes(includesAll bool) (volumes []clustermap.VolumeID, reportTimes map[clustermap.ServerID]time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if volumes = slices.Collect(maps.Keys(c.changed)); includesAll {
		volumes = slices.Collect(maps.Keys(c.reports))
	}
	clear(c.changed)
	reportTimes = map[clustermap.ServerID]time.Time{}
	for slot := range clustermap.ShardCount {
		reportTimes[clustermap.ServerID(slot+1)] = time.Now().Add(-time.Second)
	}
	if !c.frozenTime.IsZero() {
		reportTimes[1] = c.frozenTime
	}
	return volumes, reportTimes
}

func (c *fakeCluster) VisitVolumes(volumes []clustermap.VolumeID, visit func(*clustermap.Placement, []lifecycle.Report, lifecycle.Assessment)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, volume := range volumes {
		c.visitCount++
		visit(c.coordinator.State.Map.GetPlacement(volume), c.reports[volume], c.losses[volume])
	}
}

func (c *fakeCluster) RunBackupJob(ctx context.Context, job *lifecycle.Job, _ metadata.CheckpointID, request *protocol.BackupJob, onTransfer func(int64)) (*protocol.BackupResult, error) {
	c.mutex.Lock()
	c.jobs, c.onTransfer = append(c.jobs, *request), onTransfer
	digest, duration, fails := c.reports[job.Placement.Volume][clustermap.ShardCount-1].JournalDigest, c.jobDuration(job), c.failsJob(job)
	c.mutex.Unlock()
	if !wait.Sleep(ctx, duration) || fails {
		return nil, errors.New("injected failure")
	}
	record := request.Record
	record.CatalogNumber++
	if err := c.writeCatalog(record); err != nil {
		return nil, err
	}
	record.TombstoneCount, record.Version = int(digest)-1, metadata.Version{JournalDigest: digest, Generation: 1}
	return &protocol.BackupResult{Record: record, IsCopied: true, IsGarbageRemoved: request.RemovesGarbage}, nil
}

func (c *fakeCluster) writeCatalog(record metadata.VolumeRecord) (err error) {
	directory := filepath.Join(string(c.coordinator.Location.(objectstore.Directory)), "volumes", record.Volume.String(), "catalogs")
	c.edit(func() {
		if !c.hasOtherStore {
			err = errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, fmt.Sprintf("%016x", record.CatalogNumber)), nil, 0o600))
		}
	})
	return err
}

func TestWorkFollowsTheChanges(t *testing.T) {
	runCluster(t, 1000, func(t *testing.T, c *fakeCluster) {
		time.Sleep(time.Minute)
		jobs, _ := c.takeJobs()
		require.Len(t, jobs, 1000)

		time.Sleep(5 * time.Minute)
		jobs, visitCount := c.takeJobs()
		require.Empty(t, jobs)
		require.Zero(t, visitCount)
		require.Less(t, time.Since(c.getCoveredTime()), 2*checkpointInterval)

		for range 60 {
			c.deletePhoto(7)
			time.Sleep(time.Second)
			require.Less(t, time.Since(c.getCoveredTime()), 2*copyDelay)
		}
		time.Sleep(2 * copyDelay)
		jobs, _ = c.takeJobs()
		require.InDelta(t, 7, len(jobs), 1)

		time.Sleep(8 * time.Minute)
		jobs, _ = c.takeJobs()
		require.Len(t, jobs, 1)
		require.True(t, jobs[0].RemovesGarbage)
	})
}

func TestCoveredTimePassesNoChangeThatMayBeMissing(t *testing.T) {
	for name, setFault := range map[string]func(c *fakeCluster){
		"the jobs of a volume fail":     func(c *fakeCluster) { c.failsJob = func(*lifecycle.Job) bool { return true } },
		"the servers write to a copy":   func(c *fakeCluster) { c.hasOtherStore = true },
		"a live server is unresponsive": func(c *fakeCluster) { c.frozenTime = time.Now().Add(-time.Second) },
		"volumes may be unknown":        func(c *fakeCluster) { c.volumeSetErr = errors.New("servers are absent") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
				time.Sleep(time.Minute)
				faultTime := time.Now()
				c.edit(func() { setFault(c) })
				c.deletePhoto(2)
				time.Sleep(time.Minute)
				require.True(t, c.getCoveredTime().Before(faultTime))

				c.edit(func() {
					c.failsJob, c.frozenTime, c.volumeSetErr, c.hasOtherStore = func(*lifecycle.Job) bool { return false }, time.Time{}, nil, false
				})
				time.Sleep(2 * copyDelay)
				require.True(t, c.getCoveredTime().After(faultTime))
				require.Empty(t, c.coordinator.GetStatus().Failure)
			})
		})
	}
}

func TestDeleteDoesNotWaitForTheFirstCopyOfOtherVolumes(t *testing.T) {
	runCluster(t, 500, func(t *testing.T, c *fakeCluster) {
		c.edit(func() {
			c.jobDuration = func(job *lifecycle.Job) time.Duration {
				if job.Placement.Volume == 1 {
					return time.Second
				}
				return time.Hour
			}
		})
		time.Sleep(time.Minute)
		c.takeJobs()
		c.deletePhoto(1)
		time.Sleep(2 * copyDelay)
		jobs, _ := c.takeJobs()
		require.Len(t, jobs, 1)
		require.Zero(t, c.getCoveredTime())
	})
}

func TestFlushPassesOverServersThatFail(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.edit(func() { c.failsJob = func(job *lifecycle.Job) bool { return job.Executor <= 4 } })
		require.True(t, c.flushBackup(t).IsCovered)

		c.edit(func() { c.failsJob = func(*lifecycle.Job) bool { return true } })
		c.deletePhoto(2)
		require.Contains(t, c.flushBackup(t).Failure, "volume 00000002")
	})
}
