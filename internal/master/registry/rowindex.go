package registry

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// rowIndex maps a volume to the references to its reports. The volumes that a new leader expects have their rows in
// one sorted array, which a sorted inventory visits in order. A hash table costs several cache misses for each report.
type rowIndex struct {
	expectedVolumes []clustermap.VolumeID
	expectedRows    [][]reportReference
	// cursor is the index in expectedVolumes of the latest call of seekVolume.
	cursor    int
	otherRows map[clustermap.VolumeID][]reportReference
}

// expectVolumes takes ownership of volumes, which must be sorted. x must be empty.
func (x *rowIndex) expectVolumes(volumes []clustermap.VolumeID) {
	x.expectedVolumes, x.expectedRows = volumes, make([][]reportReference, len(volumes))
	references := make([]reportReference, len(volumes)*clustermap.ShardCount)
	for index := range x.expectedRows {
		x.expectedRows[index] = references[index*clustermap.ShardCount:][:0:clustermap.ShardCount]
	}
}

// seekVolume makes the next accesses to volume fast. It is itself fast if volume shortly follows that of the last call.
func (x *rowIndex) seekVolume(volume clustermap.VolumeID) {
	const maxScanLength = 256
	cursor, volumes := x.cursor, x.expectedVolumes
	if cursor < len(volumes) && volumes[cursor] < volume {
		// The volumes are distinct, so this index is exact unless an ID between the two is absent.
		cursor = min(cursor+int(min(volume-volumes[cursor], maxScanLength)), len(volumes)-1)
		for volumes[cursor] > volume {
			cursor--
		}
	}
	x.cursor = cursor
	x.cursor, _ = x.findExpectedVolume(volume)
}

func (x *rowIndex) findExpectedVolume(volume clustermap.VolumeID) (index int, found bool) {
	if x.cursor < len(x.expectedVolumes) && x.expectedVolumes[x.cursor] == volume {
		return x.cursor, true
	}
	return slices.BinarySearch(x.expectedVolumes, volume)
}

// getRow does not modify x.
func (x *rowIndex) getRow(volume clustermap.VolumeID) []reportReference {
	if index, found := x.findExpectedVolume(volume); found {
		return x.expectedRows[index]
	}
	return x.otherRows[volume]
}

func (x *rowIndex) appendReference(volume clustermap.VolumeID, reference reportReference) {
	x.seekVolume(volume)
	row := x.getRow(volume)
	if len(row) == cap(row) {
		// append would double the row for the one report of a move target.
		row = append(slices.Grow([]reportReference(nil), max(len(row)+1, clustermap.ShardCount)), row...)
	}
	x.setRow(volume, append(row, reference))
}

func (x *rowIndex) setRow(volume clustermap.VolumeID, row []reportReference) {
	switch index, found := x.findExpectedVolume(volume); {
	case found:
		x.expectedRows[index] = row
	case len(row) == 0:
		delete(x.otherRows, volume)
	default:
		x.otherRows[volume] = row
	}
}

// yieldVolumes is the iter.Seq of the volumes whose rows are not empty.
func (x *rowIndex) yieldVolumes(yield func(clustermap.VolumeID) bool) {
	for index, volume := range x.expectedVolumes {
		if len(x.expectedRows[index]) > 0 && !yield(volume) {
			return
		}
	}
	for volume := range x.otherRows {
		if !yield(volume) {
			return
		}
	}
}
