package shard

import (
	"encoding/binary"
	"io"
	"slices"
	"sort"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// A page is: entries, zero padding, CRC-32C. An entry is: key (4 bytes), cookie (8), content
// checksum (4), offset (8), record size (4). Integers are big-endian.
const (
	// IndexPageSize is the length of a page in bytes.
	IndexPageSize = 4096

	entrySize      = 28
	checksumOffset = IndexPageSize - checksum.Size
	entriesPerPage = checksumOffset / entrySize
)

// ErrIncompleteIndex is the result of a lookup that an incomplete index cannot answer.
var ErrIncompleteIndex error = &errcode.Error{Code: errcode.Unavailable, Reason: errcode.IncompleteIndex, Message: "absent from an incomplete index"}

// IndexEntry locates a needle record in the data shard that its key names.
type IndexEntry struct {
	ID         photoid.ID
	Offset     int64
	RecordSize uint32
}

// IndexSummary is the part of an index that stays in memory.
type IndexSummary struct {
	EntryCount int `cbor:"1,keyasint"`
	// Checksum is the CRC-32C of all entries. It seeds the page checksums, so a page of another index
	// fails verification.
	Checksum uint32 `cbor:"2,keyasint"`
	// FenceKeys holds the first key of each page.
	FenceKeys []photoid.Key `cbor:"3,keyasint,omitempty"`
}

// EncodeIndex returns the index of entries, which must be sorted by photoid.Compare.
func EncodeIndex(entries []IndexEntry) (summary IndexSummary, pages []byte) {
	summary.EntryCount = len(entries)
	pages = make([]byte, countPages(len(entries))*IndexPageSize)
	for pageEntries := range slices.Chunk(entries, entriesPerPage) {
		page := pages[summary.Size():]
		for entryIndex, entry := range pageEntries {
			encodeEntry(page[entryIndex*entrySize:], entry)
		}
		summary.Checksum = checksum.Update(summary.Checksum, page[:len(pageEntries)*entrySize])
		summary.FenceKeys = append(summary.FenceKeys, pageEntries[0].ID.Key)
	}
	for pageIndex := range summary.FenceKeys {
		page := pages[pageIndex*IndexPageSize:]
		binary.BigEndian.PutUint32(page[checksumOffset:], summary.computePageChecksum(page, pageIndex))
	}
	return summary, pages
}

// Size returns the length of all pages in bytes.
func (s *IndexSummary) Size() int64 { return int64(len(s.FenceKeys)) * IndexPageSize }

// IsValid reports whether the fence keys are sorted and match the entry count.
func (s *IndexSummary) IsValid() bool {
	return s.EntryCount >= 0 && len(s.FenceKeys) == countPages(s.EntryCount) && slices.IsSorted(s.FenceKeys)
}

// findPage returns the index of the last page whose first key is not above key, or -1.
func (s *IndexSummary) findPage(key photoid.Key) int {
	return sort.Search(len(s.FenceKeys), func(index int) bool { return s.FenceKeys[index] > key }) - 1
}

func (s *IndexSummary) computePageChecksum(page []byte, pageIndex int) uint32 {
	return checksum.Update(s.Checksum+uint32(pageIndex), page[:checksumOffset])
}

func countPages(entryCount int) int { return (entryCount + entriesPerPage - 1) / entriesPerPage }

// IndexReader reads the index of one volume. It is safe for concurrent use.
type IndexReader struct {
	Volume  clustermap.VolumeID
	Summary IndexSummary
	Pages   io.ReaderAt
}

// Find returns the entry of id. A damaged page is errcode.Corrupt.
func (r *IndexReader) Find(id photoid.ID) (entry IndexEntry, found bool, err error) {
	return r.searchPages(id, false)
}

// HasChecksumMismatch reports whether a readable page has the key and the cookie of id with another checksum.
func (r *IndexReader) HasChecksumMismatch(id photoid.ID) bool {
	entry, found, _ := r.searchPages(id, true)
	return found && entry.ID != id
}

func (r *IndexReader) searchPages(id photoid.ID, ignoresChecksum bool) (entry IndexEntry, found bool, err error) {
	page := buffer.Get(IndexPageSize)
	defer page.Release()
	// Keys can repeat, so an ID that sorts before the first entry of its page may be in an earlier page.
	for pageIndex := r.Summary.findPage(id.Key); pageIndex >= 0; pageIndex-- {
		entryCount, err := r.readPage(page.Bytes, pageIndex)
		if err != nil {
			return IndexEntry{}, false, err
		}
		entryIndex, found := sort.Find(entryCount, func(index int) int {
			indexed := r.decodeEntry(page.Bytes, index).ID
			if ignoresChecksum {
				indexed.Checksum = id.Checksum
			}
			return photoid.Compare(id, indexed)
		})
		if found {
			return r.decodeEntry(page.Bytes, entryIndex), true, nil
		}
		if entryIndex > 0 {
			break
		}
	}
	return IndexEntry{}, false, nil
}

// ListEntries returns all entries in order. A damaged page is errcode.Corrupt.
func (r *IndexReader) ListEntries() ([]IndexEntry, error) {
	return r.listPageEntries(0, len(r.Summary.FenceKeys))
}

func (r *IndexReader) listPageEntries(firstIndex, endIndex int) ([]IndexEntry, error) {
	return mapPageEntries(r, firstIndex, endIndex, func(entry IndexEntry) IndexEntry { return entry })
}

// mapPageEntries returns the result of convert for each entry of the pages. It holds only one page at a time.
func mapPageEntries[Value any](r *IndexReader, firstIndex, endIndex int, convert func(IndexEntry) Value) ([]Value, error) {
	page := make([]byte, IndexPageSize)
	values := make([]Value, 0, (endIndex-firstIndex)*entriesPerPage)
	for pageIndex := firstIndex; pageIndex < endIndex; pageIndex++ {
		entryCount, err := r.readPage(page, pageIndex)
		if err != nil {
			return nil, err
		}
		for entryIndex := range entryCount {
			values = append(values, convert(r.decodeEntry(page, entryIndex)))
		}
	}
	return values, nil
}

func (r *IndexReader) readPage(page []byte, pageIndex int) (entryCount int, err error) {
	if _, err := r.Pages.ReadAt(page, int64(pageIndex)*IndexPageSize); err != nil {
		return 0, err
	}
	if r.Summary.computePageChecksum(page, pageIndex) != binary.BigEndian.Uint32(page[checksumOffset:]) {
		return 0, errcode.Corrupt.Errorf("index page %d of volume %s fails its checksum", pageIndex, r.Volume)
	}
	return min(entriesPerPage, r.Summary.EntryCount-pageIndex*entriesPerPage), nil
}

func encodeEntry(encoded []byte, entry IndexEntry) {
	binary.BigEndian.PutUint32(encoded, uint32(entry.ID.Key))
	binary.BigEndian.PutUint64(encoded[4:], entry.ID.Cookie)
	binary.BigEndian.PutUint32(encoded[12:], entry.ID.Checksum)
	binary.BigEndian.PutUint64(encoded[16:], uint64(entry.Offset))
	binary.BigEndian.PutUint32(encoded[24:], entry.RecordSize)
}

func (r *IndexReader) decodeEntry(page []byte, entryIndex int) IndexEntry {
	encoded := page[entryIndex*entrySize:][:entrySize]
	return IndexEntry{
		ID: photoid.ID{
			Volume:   r.Volume,
			Key:      photoid.Key(binary.BigEndian.Uint32(encoded)),
			Cookie:   binary.BigEndian.Uint64(encoded[4:]),
			Checksum: binary.BigEndian.Uint32(encoded[12:]),
		},
		Offset:     int64(binary.BigEndian.Uint64(encoded[16:])),
		RecordSize: binary.BigEndian.Uint32(encoded[24:]),
	}
}
