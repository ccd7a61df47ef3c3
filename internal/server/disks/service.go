// Package disks changes the disks of a running server. It serves the disk commands, empties the directories that are
// draining, and fills the new ones.
package disks

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardjob"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	checkInterval = 2 * time.Second
	// journalScanInterval separates the scans of all journals while no directory changes. They repeat the failed moves.
	journalScanInterval = 20 * time.Second
	// blockedTimeout is the time without progress after which a drain or a fill counts as blocked.
	blockedTimeout = time.Minute
)

// Service is safe for concurrent use after Register.
type Service struct {
	Node     *node.Node
	Members  *journalsync.Table
	Replicas *replica.Store
	Shards   *shardstore.Store
	Jobs     *shardjob.Runner

	// obstacles maps a *datadir.Directory to the obstacle of its drain or fill.
	obstacles sync.Map
	// remainingPaths maps a draining *datadir.Directory to the first file that its latest check has found.
	remainingPaths sync.Map
	// filledDirectories has each new *datadir.Directory that has reached its share of the shards.
	filledDirectories sync.Map
}

// obstacle is why a drain or a fill has made no progress since startTime.
type obstacle struct {
	reason    string
	startTime time.Time
}

// Register adds the methods and the metrics to Node.
func (s *Service) Register() {
	protocol.ListDisks.Handle(s.Node.Server, func(_ context.Context, _ *transport.Call, path *string) (*[]protocol.DiskStatus, error) {
		if *path == "" {
			return new(s.listStatuses(s.Node.Directories.ListAll()...)), nil
		}
		directory, err := s.Node.Directories.Find(*path)
		if err != nil {
			return nil, err
		}
		return new(s.listStatuses(directory)), nil
	})
	s.handleChange(protocol.AddDisk, s.Node.Directories.AddDirectory)
	s.handleChange(protocol.DrainDisk, s.startDrain)
	s.Node.Metrics.MustRegister(collector{s})
}

func (s *Service) handleChange(method transport.Method[string, protocol.DiskStatus], change func(path string) (*datadir.Directory, error)) {
	method.Handle(s.Node.Server, func(_ context.Context, _ *transport.Call, path *string) (*protocol.DiskStatus, error) {
		directory, err := change(*path)
		if err != nil {
			return nil, err
		}
		s.obstacles.Delete(directory)
		return &s.listStatuses(directory)[0], nil
	})
}

func (s *Service) startDrain(path string) (*datadir.Directory, error) {
	directory, err := s.Node.Directories.Find(path)
	if err != nil {
		return nil, err
	}
	var freeBytes, capacityBytes, neededBytes int64
	for _, other := range s.Node.Directories.List() {
		if _, shardBytes := s.Shards.CountFiles(other); other == directory || other.IsDraining() {
			neededBytes += shardBytes
		} else if other.Accepts(datadir.Shards) {
			report := other.BuildReport()
			freeBytes, capacityBytes = freeBytes+report.FreeBytes, capacityBytes+report.CapacityBytes
		}
	}
	// StartDrain explains that there is no other disk.
	if directory.Accepts(datadir.Shards) && capacityBytes > 0 && freeBytes < neededBytes {
		return nil, errcode.OutOfSpace.Errorf("the drain of %s needs %s, but the server's other disks have %s free: add a disk, or drain the whole server",
			directory.Path, humanize.Bytes(uint64(neededBytes)), humanize.Bytes(uint64(freeBytes)))
	}
	return directory, s.Node.Directories.StartDrain(directory)
}

// Run moves files between the directories until ctx ends. The logs must be loaded.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.runFills(ctx) })
	loops.Go(func() { s.runDrains(ctx) })
	var logDirectory *datadir.Directory
	var misplaced []*datadir.Directory
	var scanTime time.Time
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, checkInterval) {
		s.Node.Pacer.SetDiskCount(len(slices.DeleteFunc(slices.Clone(s.Node.Directories.List()), func(directory *datadir.Directory) bool { return directory.IsLog })))
		// Only a new log directory seals volumes. One that is full now and then would make many small ones.
		if current := s.Node.Directories.GetLogDirectory(); current != nil && current != logDirectory {
			logDirectory = current
			for _, directory := range s.Node.Directories.List() {
				if directory != current {
					s.Replicas.RequestSeals(directory)
				}
			}
		}
		previous := misplaced
		misplaced = slices.DeleteFunc(slices.Clone(s.Node.Directories.ListAll()), func(d *datadir.Directory) bool { return !d.IsMisplaced() })
		if !slices.Equal(misplaced, previous) || time.Since(scanTime) >= journalScanInterval {
			scanTime = time.Now()
			s.Members.RelocateJournals()
		}
	}
}

// recordObstacle ends the obstacle of directory if err is nil.
func (s *Service) recordObstacle(directory *datadir.Directory, err error) {
	if err == nil {
		s.obstacles.Delete(directory)
		return
	}
	current := obstacle{reason: err.Error(), startTime: time.Now()}
	if previous, found := s.obstacles.Load(directory); found {
		current.startTime = previous.(obstacle).startTime
	}
	s.obstacles.Store(directory, current)
}

func (s *Service) listStatuses(directories ...*datadir.Directory) (statuses []protocol.DiskStatus) {
	fillMoves := s.planFill()
	for _, directory := range directories {
		report := directory.BuildReport()
		status := protocol.DiskStatus{
			Path: directory.Path, Role: "data", State: protocol.DiskActive, RawSpace: protocol.RawSpace{CapacityBytes: report.CapacityBytes, FreeBytes: report.FreeBytes},
			LogVolumes: s.Replicas.ListLogVolumes(directory), IOErrorCount: directory.CountIOErrors(), IsStalled: !directory.IsFailed() && s.Node.IsStalled(directory),
		}
		status.LogCount = len(status.LogVolumes)
		if status.ShardCount, status.ShardBytes = s.Shards.CountFiles(directory); directory.IsLog {
			status.Role = "log"
		}
		switch {
		case directory.IsRemovable():
			status.State = protocol.DiskDrained
		case report.Failure != "":
			status.State, status.Reason = protocol.DiskFailed, report.Failure
			if err := directory.GetReplacementError(); err != nil && err.Error() != report.Failure {
				status.Reason = fmt.Sprintf("%s; no new disk is at its path: %v", report.Failure, err)
			}
		case report.IsDraining || directory.IsFailed():
			if status.State = protocol.DiskDraining; status.LogCount > 0 {
				status.Reason = fmt.Sprintf("the log of volume %s stays until that is sealed, and has 14 shards on live servers", slices.Min(status.LogVolumes))
			}
		case hasTarget(fillMoves, directory):
			status.State = protocol.DiskFilling
		}
		if stored, found := s.obstacles.Load(directory); found && (status.State == protocol.DiskDraining || status.State == protocol.DiskFilling) {
			status.Reason, status.IsBlocked = stored.(obstacle).reason, time.Since(stored.(obstacle).startTime) >= blockedTimeout
		}
		statuses = append(statuses, status)
	}
	return statuses
}
