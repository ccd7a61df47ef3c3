package disks

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

var errNoRelocatableShard = errors.New("no shard can be moved now, because each is corrupt or waits for the leader")

// runDrains runs one drainDirectory for each directory that is draining, or has shards although it is the log directory.
func (s *Service) runDrains(ctx context.Context) {
	var drains sync.WaitGroup
	defer drains.Wait()
	var running sync.Map
	for wait.Sleep(ctx, checkInterval) {
		for _, directory := range s.Node.Directories.List() {
			if !s.needsDrain(directory) {
				continue
			}
			if directory.IsDraining() {
				s.Replicas.RequestSeals(directory)
			}
			if _, isRunning := running.LoadOrStore(directory, true); !isRunning {
				drains.Go(func() {
					defer running.Delete(directory)
					s.recordObstacle(directory, s.drainDirectory(ctx, directory))
				})
			}
		}
	}
}

func (s *Service) needsDrain(directory *datadir.Directory) bool {
	shardCount, _ := s.Shards.CountFiles(directory)
	return directory.IsDraining() || shardCount > 0 && !directory.Accepts(datadir.Shards)
}

// drainDirectory does what is possible now, and returns what keeps it from finishing.
func (s *Service) drainDirectory(ctx context.Context, directory *datadir.Directory) error {
	for s.needsDrain(directory) {
		if _, err := s.relocateShard(ctx, shardMove{source: directory, maxBytes: math.MaxInt64}); errors.Is(err, errNoRelocatableShard) {
			break
		} else if err != nil {
			return err
		}
		s.recordObstacle(directory, nil)
	}
	if err := s.Shards.VerifyRelocatedCopies(ctx, directory); err != nil {
		return err
	}
	// A seal may take hours, and only the leader knows whether it advances.
	if !directory.IsDraining() || len(s.Replicas.ListLogVolumes(directory)) > 0 {
		return nil
	}
	path, err := s.Node.Directories.FinishDrain(directory)
	if err == nil && path != "" {
		// A file that disappears is progress.
		if previous, _ := s.remainingPaths.Swap(directory, path); previous != path {
			s.recordObstacle(directory, nil)
		}
		return fmt.Errorf("%s has not been moved or dropped", path)
	}
	return err
}

// relocateShard copies one shard. The leader's order drops the original, as for any surplus copy, so no file is erased
// without the members' confirmation.
func (s *Service) relocateShard(ctx context.Context, move shardMove) (shard.Name, error) {
	name, placement := s.findShard(move, func(placement *clustermap.Placement, name shard.Name) bool {
		return placement.Generation == name.Generation && placement.Members[name.ShardIndex] == s.Node.ID
	})
	if placement == nil && move.target == nil {
		// These come last, because the leader soon drops most of them. It keeps those that may hold omitted photos.
		name, placement = s.findShard(move, func(placement *clustermap.Placement, name shard.Name) bool {
			return placement.State == clustermap.Sealed && placement.Generation != name.Generation
		})
	}
	if placement == nil {
		return name, errNoRelocatableShard
	}
	defer s.Shards.StartRelocation(name, move.target)()
	if err := s.Jobs.CopyLocalShard(ctx, placement, name); err != nil {
		return name, fmt.Errorf("copy shard file %s: %w", name, err)
	}
	return name, nil
}

// findShard returns a relocatable file that isSelected accepts, of a volume that is not fenced, or a nil placement.
// The journal may be dropped at any time, so the caller must not ask for the placement again.
func (s *Service) findShard(move shardMove, isSelected func(*clustermap.Placement, shard.Name) bool) (name shard.Name, placement *clustermap.Placement) {
	name, found := s.Shards.FindRelocatableFile(move.source, move.maxBytes, func(name shard.Name) bool {
		placement = s.Members.GetPlacement(name.Volume)
		return placement != nil && !placement.IsFenced() && isSelected(placement, name)
	})
	if !found {
		return name, nil
	}
	return name, placement
}
