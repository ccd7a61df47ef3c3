package shardstore

import (
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

const (
	// The shard files get at most a quarter of the descriptors, because connections may take half.
	maxOpenFileCount       = 16384
	descriptorLimitDivisor = 4
	// maxOffsetTableSize covers the tables of 50,000 shards of 300 KB photos. A miss costs one more read of the device.
	maxOffsetTableSize = 2 << 30
	memoryLimitDivisor = 8
)

func newCaches() (shard.Caches, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	tableSize := int64(maxOffsetTableSize)
	if memoryLimit := autotune.GetCgroupMemoryLimit(); memoryLimit > 0 {
		tableSize = min(tableSize, memoryLimit/memoryLimitDivisor)
	}
	return shard.Caches{
		Descriptors: clockcache.New(int64(min(maxOpenFileCount, limit.Cur/descriptorLimitDivisor))), OffsetTables: clockcache.New(tableSize),
	}, err
}

func (s *Store) listCacheMetrics() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bellstore_open_shard_files", Help: "Shard files whose descriptor is cached."},
			func() float64 { return float64(s.caches.Descriptors.GetWeight()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bellstore_offset_table_bytes", Help: "Memory of the cached offset tables."},
			func() float64 { return float64(s.caches.OffsetTables.GetWeight()) }),
	}
}

// setFile precedes addCopy.
func (s *Store) setFile(stored *storedCopy, file *shard.File) {
	file.UseCaches(s.caches, s.node.Directories.FS, stored.getPath())
	stored.file = file
}
