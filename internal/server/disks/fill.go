package disks

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A disk that is not new is filled only if it lacks both this part of its share and this number of shards.
	// Random placement seldom leaves such a deficit, so it shows a disk that was replaced while the server was down.
	minDeficitDivisor    = 10
	minDeficitShardCount = 16
	// dropTimeout bounds the wait for the drop of a copied shard, until which it counts for both disks.
	dropTimeout      = 20 * time.Second
	dropPollInterval = 50 * time.Millisecond
)

// diskLoad is a directory that accepts shards.
type diskLoad struct {
	directory                            *datadir.Directory
	isNew                                bool
	capacityBytes, freeBytes, shardBytes int64
	shardCount                           int
}

// shardMove asks for the move of one shard of source below maxBytes. A nil target is any other directory.
type shardMove struct {
	source, target *datadir.Directory
	maxBytes       int64
}

// selectFill returns a move to each disk that should take shards, the emptiest first, from the fullest disk that has a
// suitable one. The shares follow the capacities. A shard must be smaller than the difference of the two deficits,
// so each move lowers the sum of their squares, and a fill ends.
func selectFill(loads []diskLoad, hasFileBelow func(*datadir.Directory, int64) bool) (moves []shardMove) {
	var total diskLoad
	for _, load := range loads {
		total.capacityBytes, total.shardBytes, total.shardCount = total.capacityBytes+load.capacityBytes, total.shardBytes+load.shardBytes, total.shardCount+load.shardCount
	}
	if total.shardCount == 0 || total.capacityBytes == 0 {
		return nil
	}
	meanShardBytes := total.shardBytes / int64(total.shardCount)
	getShare := func(load diskLoad) int64 {
		return int64(float64(load.capacityBytes) / float64(total.capacityBytes) * float64(total.shardBytes))
	}
	getDeficit := func(load diskLoad) int64 { return getShare(load) - load.shardBytes }
	slices.SortStableFunc(loads, func(a, b diskLoad) int { return cmp.Compare(getDeficit(b), getDeficit(a)) })
	for _, load := range loads {
		// With less than half a shard, a move would enlarge the difference.
		minDeficit := meanShardBytes * 3 / 4
		if !load.isNew {
			minDeficit = max(getShare(load)/minDeficitDivisor, minDeficitShardCount*meanShardBytes)
		}
		// Files of other programs may take the space that the share assumes.
		if getDeficit(load) <= minDeficit || load.freeBytes <= getDeficit(load)+meanShardBytes {
			continue
		}
		for _, source := range slices.Backward(loads) {
			if maxBytes := getDeficit(load) - getDeficit(source); getDeficit(source) < 0 && hasFileBelow(source.directory, maxBytes) {
				moves = append(moves, shardMove{source.directory, load.directory, maxBytes})
				break
			}
		}
	}
	return moves
}

func hasTarget(moves []shardMove, directory *datadir.Directory) bool {
	return slices.ContainsFunc(moves, func(move shardMove) bool { return move.target == directory })
}

func (s *Service) planFill() []shardMove {
	var loads []diskLoad
	for _, directory := range s.Node.Directories.List() {
		if report := directory.BuildReport(); report.AcceptsShards() {
			_, isFilled := s.filledDirectories.Load(directory)
			load := diskLoad{directory: directory, isNew: directory.IsNew && !isFilled, capacityBytes: report.CapacityBytes, freeBytes: report.FreeBytes}
			load.shardCount, load.shardBytes = s.Shards.CountFiles(directory)
			loads = append(loads, load)
		}
	}
	return selectFill(loads, s.Shards.HasFileBelow)
}

// runFills moves one shard at a time, because the target's disk limits the rate.
func (s *Service) runFills(ctx context.Context) {
	for wait.Sleep(ctx, checkInterval) {
		for s.moveToEmptiestDisk(ctx) {
		}
	}
}

func (s *Service) moveToEmptiestDisk(ctx context.Context) (hasMoved bool) {
	directories := s.Node.Directories.List()
	moves := s.planFill()
	for _, directory := range directories {
		if directory.IsNew && !hasTarget(moves, directory) {
			s.filledDirectories.Store(directory, true)
		}
	}
	// A drain fills the emptiest disks by itself.
	if len(moves) == 0 || slices.ContainsFunc(directories, (*datadir.Directory).IsDraining) {
		return false
	}
	name, err := s.relocateShard(ctx, moves[0])
	if s.recordObstacle(moves[0].target, err); err != nil {
		return false
	}
	for deadline := time.Now().Add(dropTimeout); s.Shards.HasSecondCopy(name) && time.Now().Before(deadline); {
		if !wait.Sleep(ctx, dropPollInterval) {
			return false
		}
	}
	return true
}
