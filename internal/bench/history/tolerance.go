package history

import (
	"slices"
	"strconv"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const (
	maxLostShardCount   = clustermap.ShardCount - clustermap.DataShardCount
	maxLostReplicaCount = 2
)

// faultIndex answers what the faults did to one volume. Only faults count as losses: a file that the
// store removed by itself excuses nothing.
type faultIndex struct {
	outages map[string][]Outage
	files   map[clustermap.VolumeID][]File
	// excessIntervals caches, by volume, the intervals in which the faults exceed its tolerance.
	excessIntervals map[clustermap.VolumeID][]Interval
}

func newFaultIndex(log FaultLog) *faultIndex {
	index := &faultIndex{map[string][]Outage{}, map[clustermap.VolumeID][]File{}, map[clustermap.VolumeID][]Interval{}}
	for _, outage := range log.Outages {
		index.outages[outage.Server] = append(index.outages[outage.Server], outage)
	}
	for _, file := range log.Files {
		index.files[file.Volume] = append(index.files[file.Volume], file)
	}
	return index
}

// exceedsTolerance reports whether the faults exceeded the tolerance of volume at any time in interval.
func (x *faultIndex) exceedsTolerance(volume clustermap.VolumeID, interval Interval) bool {
	excessIntervals, found := x.excessIntervals[volume]
	if !found {
		excessIntervals = x.findExcessIntervals(volume)
		x.excessIntervals[volume] = excessIntervals
	}
	return slices.ContainsFunc(excessIntervals, func(excess Interval) bool {
		return excess.Start <= interval.End && interval.Start < excess.End
	})
}

func (x *faultIndex) findExcessIntervals(volume clustermap.VolumeID) (intervals []Interval) {
	boundaries := []Time{Never}
	for _, file := range x.files[volume] {
		boundaries = append(boundaries, file.Start, file.End)
		for _, outage := range x.outages[file.Server] {
			boundaries = append(boundaries, outage.Start, outage.End)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, start := range boundaries[:len(boundaries)-1] {
		if x.exceedsToleranceAt(volume, start) {
			intervals = append(intervals, Interval{start, boundaries[index+1]})
		}
	}
	return intervals
}

func (x *faultIndex) exceedsToleranceAt(volume clustermap.VolumeID, t Time) bool {
	shardCount, lostShardCount := x.countFiles(volume, datadir.Shards, t)
	if shardCount+lostShardCount == clustermap.ShardCount {
		return lostShardCount > maxLostShardCount
	}
	// The files of a replaced server stay on its disk, so losses count only while too few others remain.
	replicaCount, lostReplicaCount := x.countFiles(volume, datadir.Replicas, t)
	memberCount, lostMemberCount := x.countFiles(volume, datadir.Journals, t)
	return replicaCount == 0 && lostReplicaCount > maxLostReplicaCount ||
		memberCount < clustermap.DataShardCount && lostMemberCount > maxLostShardCount
}

// countFiles counts distinct shard indexes, or distinct servers for the other kinds.
func (x *faultIndex) countFiles(volume clustermap.VolumeID, kind datadir.Subdirectory, t Time) (reachableCount, lostCount int) {
	expected, reachable := map[string]bool{}, map[string]bool{}
	for _, file := range x.files[volume] {
		if file.Kind != kind || t < file.Start || t >= file.End && !file.IsDamaged {
			continue
		}
		key := file.Server
		if kind == datadir.Shards {
			key = strconv.Itoa(file.ShardIndex)
		}
		expected[key] = true
		if t < file.End && !slices.ContainsFunc(x.outages[file.Server], func(outage Outage) bool { return outage.Contains(t) }) {
			reachable[key] = true
		}
	}
	return len(reachable), len(expected) - len(reachable)
}

// findLastRelocation returns the time of the last move or address change of volume in interval, or
// interval.Start if there was none.
func (x *faultIndex) findLastRelocation(volume clustermap.VolumeID, interval Interval) Time {
	last := interval.Start
	for _, file := range x.files[volume] {
		if file.Kind != datadir.Journals && !file.IsDamaged && interval.Contains(file.End) {
			last = max(last, file.End)
		}
		for _, outage := range x.outages[file.Server] {
			if outage.HasNewAddress && file.Contains(outage.End) && interval.Contains(outage.End) {
				last = max(last, outage.End)
			}
		}
	}
	return last
}
