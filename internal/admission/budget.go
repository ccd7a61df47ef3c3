package admission

import (
	"math"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// heapFraction is the part of a process's memory that the Go runtime may use. The executable and the sockets need the rest.
const heapFraction = 0.75

// GetMaxHeapSize returns the part of processLimit that the Go runtime may use. Zero means no limit.
func GetMaxHeapSize(processLimit int64) int64 {
	if processLimit == 0 {
		return math.MaxInt64
	}
	return int64(heapFraction * float64(processLimit))
}

// MemoryBudget divides the memory of a process. All sizes are in bytes.
type MemoryBudget struct {
	// TransferSize is the Config.MemoryLimit of its Controller.
	TransferSize int64
	CacheSize    int64
	// ExtraConnectionSize is the Config.ExtraConnectionMemory of its Controller.
	ExtraConnectionSize int64
}

// GetHeapBound returns the size within which the garbage collector should keep the process. Buffers are up to a quarter
// larger than their reservations, and as much again is left for the share of the connections, jobs and garbage.
func (b MemoryBudget) GetHeapBound() int64 {
	return b.TransferSize*3/2 + b.CacheSize + b.ExtraConnectionSize*5/4
}

// PlanMemory returns the budget of a process that transfers photos of up to maxPhotoSize. It shrinks all parts in
// proportion if they exceed a nonzero processLimit, and fails if the largest photo then no longer fits.
func PlanMemory(maxPhotoSize, cacheSize, extraConnectionSize, processLimit int64) (MemoryBudget, error) {
	budget := MemoryBudget{TransferSize: GetMemoryLimit(maxPhotoSize), CacheSize: cacheSize, ExtraConnectionSize: extraConnectionSize}
	factor := float64(GetMaxHeapSize(processLimit)) / float64(budget.GetHeapBound())
	if factor >= 1 {
		return budget, nil
	}
	// The shares of the other pools leave half of the limit to one pool.
	minFactor := float64(2*maxPhotoSize*5/4) / float64(budget.TransferSize)
	if factor < minFactor {
		return MemoryBudget{}, errcode.InvalidArgument.Errorf(
			"the cgroup's memory limit is %d MiB, but photos of %d bytes need %.0f MiB: raise the limit, or lower --max-photo-size",
			processLimit>>20, maxPhotoSize, math.Ceil(float64(processLimit)*minFactor/factor/(1<<20)))
	}
	shrink := func(size int64) int64 { return int64(factor * float64(size)) }
	return MemoryBudget{TransferSize: shrink(budget.TransferSize), CacheSize: shrink(cacheSize), ExtraConnectionSize: shrink(extraConnectionSize)}, nil
}
