package shard

import (
	"unsafe"

	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Caches bounds the resources of many files.
type Caches struct {
	// Descriptors counts open files, and OffsetTables counts bytes.
	Descriptors, OffsetTables *clockcache.Cache
}

// UseCaches lets caches evict the descriptor and the offset tables of f, which is installed at path in fs. It must
// precede any concurrent use of f.
func (f *File) UseCaches(caches Caches, fs vfs.FS, path string) {
	*f = *newFile(vfs.NewEvictableFile(caches.Descriptors, fs, path, f.file), f.Header, f.bodyOffset)
	f.offsetTables = caches.OffsetTables
}

// Rename needs an earlier call of UseCaches.
func (f *File) Rename(newPath string) error { return f.file.(vfs.EvictableFile).Rename(newPath) }

// storeTable needs the buildMutex of segment.
func (f *File) storeTable(segment *indexSegment, table *offsetTable) {
	if segment.table.Store(table); f.offsetTables != nil {
		size := len(table.entries) + len(table.runs)*int(unsafe.Sizeof(recordRun{}))
		f.offsetTables.Add(&segment.cacheEntry, int64(size), func() { segment.table.Store(nil) })
	}
}

func (f *File) releaseTables() {
	for index := 0; index < len(f.ownPages.segments) && f.offsetTables != nil; index++ {
		f.offsetTables.Remove(&f.ownPages.segments[index].cacheEntry)
	}
}
