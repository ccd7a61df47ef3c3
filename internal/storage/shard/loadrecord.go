package shard

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// segmentPageCount index pages cost a disk about as much as one photo.
const segmentPageCount = 64

// indexSegment is up to segmentPageCount adjacent pages with entries of the file's own shard. The first lookup in
// it builds its table, so a start reads nothing, and a volume that nobody reads costs no memory.
type indexSegment struct {
	buildMutex sync.Mutex
	table      atomic.Pointer[offsetTable]
	cacheEntry clockcache.Entry
}

// ownPages is the part of the index that has the entries of the file's own shard. It is empty in a parity shard.
type ownPages struct {
	firstIndex, endIndex int
	segments             []indexSegment
}

func findOwnPages(header *Header) (pages ownPages) {
	if header.ShardIndex >= len(header.NeedleBytes) {
		return pages
	}
	pages.firstIndex = max(header.Index.findPage(photoid.NewKey(header.ShardIndex, 0)), 0)
	pages.endIndex = header.Index.findPage(photoid.NewKey(header.ShardIndex, photoid.MaxSequence)) + 1
	pages.segments = make([]indexSegment, (pages.endIndex-pages.firstIndex+segmentPageCount-1)/segmentPageCount)
	return pages
}

// LoadRecord returns the record of id in the file's own shard, usually without a read of the index. It has compared
// the whole ID with the record's header, and loaded the content too unless the record exceeds maxLoadSize.
// If found is false, only FindNeedle can tell whether the photo exists.
func (f *File) LoadRecord(ctx context.Context, id photoid.ID, maxLoadSize int64) (record vfs.Section, found bool, err error) {
	table, err := f.getOffsetTable(id.Key)
	if table == nil {
		return vfs.Section{}, false, err
	}
	offset, size, found := table.findCandidate(id)
	if !found {
		return vfs.Section{}, false, nil
	}
	record = vfs.Section{File: f.file, Offset: f.bodyOffset + offset, Length: size}
	header := vfs.Section{File: f.file, Offset: record.Offset, Length: min(size, needle.MaxHeaderSize)}
	if size > maxLoadSize {
		err = header.Load(ctx)
	} else {
		// One read of the device brings the header and the content.
		err = record.Load(ctx)
		record.IsLoaded = true
	}
	if err != nil {
		return vfs.Section{}, false, err
	}
	encoded, err := header.Read()
	if err != nil {
		return vfs.Section{}, false, err
	}
	defer encoded.Release()
	if _, mismatch := needle.VerifyHeader(id, encoded.Bytes); mismatch == nil {
		return record, true, nil
	}
	return vfs.Section{}, false, nil
}

// getOffsetTable returns nil if no segment has key, or while another caller builds the table.
func (f *File) getOffsetTable(key photoid.Key) (*offsetTable, error) {
	pageIndex := f.Header.Index.findPage(key)
	if pageIndex < f.ownPages.firstIndex || pageIndex >= f.ownPages.endIndex {
		return nil, nil
	}
	segmentIndex := (pageIndex - f.ownPages.firstIndex) / segmentPageCount
	segment := &f.ownPages.segments[segmentIndex]
	table := segment.table.Load()
	if table != nil {
		segment.cacheEntry.MarkUsed()
	} else if segment.buildMutex.TryLock() {
		defer segment.buildMutex.Unlock()
		firstIndex := f.ownPages.firstIndex + segmentIndex*segmentPageCount
		entries, err := f.listOwnEntries(firstIndex, min(firstIndex+segmentPageCount, f.ownPages.endIndex))
		if err != nil {
			return nil, err
		}
		table = newOffsetTable(entries)
		f.storeTable(segment, table)
	}
	return table, nil
}

// listOwnEntries reads the pages from firstIndex up to endIndex in one operation of the device.
func (f *File) listOwnEntries(firstIndex, endIndex int) ([]IndexEntry, error) {
	pages, offset := buffer.Get((endIndex-firstIndex)*IndexPageSize), int64(firstIndex)*IndexPageSize
	defer pages.Release()
	if _, err := (lookupReader{f}).ReadAt(pages.Bytes, offset); err != nil {
		return nil, err
	}
	index := f.index
	index.Pages = shiftedReader{bytes.NewReader(pages.Bytes), offset}
	entries, err := index.listPageEntries(firstIndex, endIndex)
	return slices.DeleteFunc(entries, func(entry IndexEntry) bool { return entry.ID.Key.ShardIndex() != f.Header.ShardIndex }), err
}

// shiftedReader presents the start of source at startOffset.
type shiftedReader struct {
	source      io.ReaderAt
	startOffset int64
}

func (r shiftedReader) ReadAt(destination []byte, offset int64) (int, error) {
	return r.source.ReadAt(destination, offset-r.startOffset)
}
