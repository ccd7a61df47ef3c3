package shard

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// ListEntriesFrom returns, in order, the first maxCount entries of the data shard of start that do not sort before
// start. A damaged page is errcode.Corrupt.
func (f *File) ListEntriesFrom(start photoid.ID, maxCount int) (entries []IndexEntry, err error) {
	page := make([]byte, IndexPageSize)
	fenceKeys := f.index.Summary.FenceKeys
	// Keys can repeat, so the page before the first that starts with the key may have it too.
	pageIndex, _ := slices.BinarySearch(fenceKeys, start.Key)
	for pageIndex = max(pageIndex-1, 0); pageIndex < len(fenceKeys); pageIndex++ {
		entryCount, err := f.index.readPage(page, pageIndex)
		if err != nil {
			return nil, err
		}
		for entryIndex := range entryCount {
			entry := f.index.decodeEntry(page, entryIndex)
			if len(entries) == maxCount || entry.ID.Key.ShardIndex() > start.Key.ShardIndex() {
				return entries, nil
			}
			if photoid.Compare(entry.ID, start) >= 0 {
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

// ListNeedleIDsBetween returns, in order, the needles of the index pages that can hold a key from first to last.
// A damaged page is errcode.Corrupt.
func (f *File) ListNeedleIDsBetween(first, last photoid.Key) ([]photoid.ID, error) {
	// Keys can repeat, so the page before the first that starts with the key may have it too.
	pageIndex, _ := slices.BinarySearch(f.index.Summary.FenceKeys, first)
	firstIndex := max(pageIndex-1, 0)
	return f.index.listPageIDs(firstIndex, max(firstIndex, f.index.Summary.findPage(last)+1))
}

func (r *IndexReader) listPageIDs(firstIndex, endIndex int) ([]photoid.ID, error) {
	return mapPageEntries(r, firstIndex, endIndex, func(entry IndexEntry) photoid.ID { return entry.ID })
}
