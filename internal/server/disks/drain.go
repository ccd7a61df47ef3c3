package disks

import (
	"context"
	"errors"
	"fmt"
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
		if _, err := s.relocateShard(ctx, directory, nil); errors.Is(err, errNoRelocatableShard) {
			break
		} else if err != nil {
			return err
		}
		s.recordObstacle(directory, nil)
	}
	if err := s.Shards.VerifyRelocatedCopies(ctx, directory); err != nil {
		return err
	}
	// A seal may take hours, and the leader reports one that stalls.
	if !directory.IsDraining() || s.Replicas.CountLogs(directory) > 0 {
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

// relocateShard copies one shard of source to target, or to any directory if that is nil. The leader's order drops the
// original, as for any surplus copy, so no file is erased without the members' confirmation.
func (s *Service) relocateShard(ctx context.Context, source, target *datadir.Directory) (shard.Name, error) {
	name, found := s.findShard(source, func(placement *clustermap.Placement, name shard.Name) bool {
		return placement.Generation == name.Generation && placement.Members[name.ShardIndex] == s.Node.ID
	})
	if !found && target == nil {
		// These come last, because the leader soon drops most of them. It keeps those that may hold omitted photos.
		name, found = s.findShard(source, func(placement *clustermap.Placement, name shard.Name) bool {
			return placement.State == clustermap.Sealed && placement.Generation != name.Generation
		})
	}
	if !found {
		return name, errNoRelocatableShard
	}
	defer s.Shards.StartRelocation(name, target)()
	if err := s.Jobs.CopyLocalShard(ctx, s.Members.GetPlacement(name.Volume), name); err != nil {
		return name, fmt.Errorf("copy shard file %s: %w", name, err)
	}
	return name, nil
}

// findShard returns a relocatable file of source that isSelected accepts, of a volume that is not fenced.
func (s *Service) findShard(source *datadir.Directory, isSelected func(*clustermap.Placement, shard.Name) bool) (name shard.Name, found bool) {
	return s.Shards.FindRelocatableFile(source, func(name shard.Name) bool {
		placement := s.Members.GetPlacement(name.Volume)
		return placement != nil && !placement.IsFenced() && isSelected(placement, name)
	})
}
