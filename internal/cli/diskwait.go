package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	diskPollInterval = 250 * time.Millisecond
	// diskOutageTimeout lets --wait outlast a restart of the server.
	diskOutageTimeout = 5 * time.Minute
	// diskNoticeDelay is the time without progress after which --wait prints what it waits for, and diskCheckInterval
	// separates its requests to the leader from then on.
	diskNoticeDelay   = 10 * time.Second
	diskCheckInterval = 5 * time.Second
	// logBlockedTimeout is the time for which the leader must show no work on a degraded volume whose log the disk keeps.
	logBlockedTimeout = time.Minute
	// maxCheckedLogCount bounds the volumes of one check.
	maxCheckedLogCount = 8
)

// waitForDisk updates disk until it has finalState.
func waitForDisk(ctx context.Context, output *printer, server *serverClient, disk *protocol.DiskStatus, finalState protocol.DiskState) error {
	initial, responseTime := *disk, time.Now()
	bar := output.startProgress(fmt.Sprintf("Shards moved while %s ", initial.State))
	defer bar.removeBar()
	printNotice := func(text string) { output.printError(errcode.Unavailable.Errorf("%s", text)) }
	monitor := &diskMonitor{progressTime: responseTime, printNotice: printNotice, findLogObstacle: server.findLogObstacle}
	for disk.State != finalState {
		if disk.State != initial.State || disk.IsBlocked || disk.State == protocol.DiskFailed {
			return errcode.Unavailable.Errorf("disk %s is %s, expected %s: %s", disk.Path, disk.State, finalState, cmp.Or(disk.Reason, "another command has changed it"))
		}
		bar.setProgress(int64(max(disk.ShardCount-initial.ShardCount, initial.ShardCount-disk.ShardCount)), int64(initial.ShardCount))
		if !wait.Sleep(ctx, diskPollInterval) {
			return context.Cause(ctx)
		}
		disks, err := callServer(ctx, server, protocol.ListDisks, disk.Path)
		if err == nil && len(*disks) == 1 {
			*disk, responseTime = (*disks)[0], time.Now()
		} else if errors.Is(err, errcode.InvalidArgument) || errors.Is(err, errcode.Unauthorized) || time.Since(responseTime) > diskOutageTimeout {
			return err
		} else {
			_ = server.findPeer(ctx, server.peer.ID.String()) // It may have restarted on another address.
		}
		if err := monitor.checkProgress(ctx, disk, err); err != nil {
			return err
		}
	}
	return nil
}

// diskMonitor explains a drain or a fill that moves no file.
type diskMonitor struct {
	printNotice func(text string)
	// findLogObstacle returns why one of volumes cannot release its log now, or "".
	findLogObstacle func(ctx context.Context, volumes []clustermap.VolumeID) string

	fileCount               int
	progressTime, checkTime time.Time
	// obstacleTime is the start of the current obstacle of a log, or zero.
	obstacleTime time.Time
	lastNotice   string
}

// checkProgress takes the latest status of the disk, and the error of the latest poll. It fails if the drain is blocked.
func (m *diskMonitor) checkProgress(ctx context.Context, disk *protocol.DiskStatus, pollErr error) error {
	if fileCount := disk.ShardCount + disk.LogCount; fileCount != m.fileCount {
		m.fileCount, m.progressTime, m.obstacleTime = fileCount, time.Now(), time.Time{}
	}
	if time.Since(m.progressTime) < diskNoticeDelay || time.Since(m.checkTime) < diskCheckInterval {
		return nil
	}
	m.checkTime = time.Now()
	notice, obstacle := disk.Reason, ""
	if pollErr != nil {
		notice = pollErr.Error()
	} else if disk.State == protocol.DiskDraining {
		obstacle = m.findLogObstacle(ctx, disk.LogVolumes)
	}
	if obstacle == "" {
		m.obstacleTime = time.Time{}
	} else if m.obstacleTime = cmp.Or(m.obstacleTime, m.checkTime); time.Since(m.obstacleTime) >= logBlockedTimeout {
		return errcode.Unavailable.Errorf("disk %s is still draining, and finishes by itself once this ends: %s", disk.Path, obstacle)
	}
	if notice = cmp.Or(obstacle, notice); notice != m.lastNotice && notice != "" {
		m.printNotice("still waiting: " + notice)
	}
	m.lastNotice = notice
	return nil
}

func (c *serverClient) findLogObstacle(ctx context.Context, volumes []clustermap.VolumeID) string {
	for _, volume := range slices.Sorted(slices.Values(volumes))[:min(len(volumes), maxCheckedLogCount)] {
		request := &protocol.StatusRequest{MaxVolumeCount: 1, MaxTaskCount: math.MaxInt32, Volumes: protocol.VolumeQuery{IDPart: volume.String()}}
		status, err := runRequest(ctx, c.flags, func(ctx context.Context) (*protocol.ClusterStatus, error) {
			return leaderclient.Call(ctx, c.leader, protocol.GetStatus, request)
		})
		if err != nil {
			return fmt.Sprintf("only a leader can seal volume %s, and none answers: %v", volume, err)
		}
		if obstacle := describeLogObstacle(status); obstacle != "" {
			return obstacle
		}
	}
	return ""
}

// describeLogObstacle takes a status that lists at most one volume, and all running tasks.
func describeLogObstacle(status *protocol.ClusterStatus) string {
	for _, volume := range status.Volumes {
		isRunning := slices.ContainsFunc(status.Tasks, func(task protocol.TaskStatus) bool { return task.Volume == volume.Volume })
		if !volume.IsStalled && (isRunning || volume.Health == protocol.Healthy) {
			continue
		}
		reason := cmp.Or(volume.WaitReason, "bellstore status has the details")
		for _, server := range status.ListUnusableServers() {
			if slices.Contains(volume.Members, server.ID) {
				reason = fmt.Sprintf("its member %s at %s is %s", server.ID, server.Address, server.Fault)
			}
		}
		return fmt.Sprintf("volume %s is %s, and keeps its log until it has 14 intact shards: %s", volume.Volume, volume.Health, reason)
	}
	return ""
}
