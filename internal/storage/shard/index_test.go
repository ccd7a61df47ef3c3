package shard

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func encodeReader(entries []IndexEntry) (*IndexReader, []byte) {
	summary, pages := EncodeIndex(entries)
	return &IndexReader{Volume: 1, Summary: summary, Pages: bytes.NewReader(pages)}, pages
}

// makeEntries returns runs of repeatCount entries per key. Keys and cookies are odd, so even ones are absent.
func makeEntries(entryCount, repeatCount int) []IndexEntry {
	entries := make([]IndexEntry, entryCount)
	for index := range entries {
		id := photoid.ID{Volume: 1, Key: photoid.Key(index/repeatCount*2 + 1), Cookie: uint64(index*2 + 1), Checksum: 7}
		entries[index] = IndexEntry{ID: id, Offset: int64(index) << 30, RecordSize: uint32(index)}
	}
	return entries
}

func TestIndexGoldenBytes(t *testing.T) {
	summary, pages := EncodeIndex([]IndexEntry{
		{ID: photoid.ID{Key: 1, Cookie: 0x1112131415161718, Checksum: 0x21222324}, RecordSize: 0x100},
		{ID: photoid.ID{Key: 0x90000002, Cookie: 3, Checksum: 4}, Offset: 0x0102030405, RecordSize: 6},
	})
	require.Len(t, pages, 4096)
	require.Equal(t, "00000001"+"1112131415161718"+"21222324"+"0000000000000000"+"00000100"+
		"90000002"+"0000000000000003"+"00000004"+"0000000102030405"+"00000006", hex.EncodeToString(pages[:56]))
	require.Equal(t, make([]byte, 4092-56), pages[56:4092])
	require.Equal(t, IndexSummary{EntryCount: 2, Checksum: 0x37e2338b, FenceKeys: []photoid.Key{1}}, summary)
	require.Equal(t, "85bcff90", hex.EncodeToString(pages[4092:]))
}

func TestFindMatchesWholeIdentity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entryCount := max(0, rapid.IntRange(0, 4).Draw(t, "pageCount")*entriesPerPage+rapid.IntRange(-2, 2).Draw(t, "extraCount"))
		entries := makeEntries(entryCount, rapid.IntRange(1, 3*entriesPerPage).Draw(t, "repeatCount"))
		reader, _ := encodeReader(entries)
		require.True(t, reader.Summary.IsValid())
		listed, err := reader.ListEntries()
		require.NoError(t, err)
		require.Equal(t, entries, listed)
		for _, expected := range entries {
			ids := slices.Repeat([]photoid.ID{expected.ID}, 4)
			ids[1].Key--
			ids[2].Cookie--
			ids[3].Checksum++
			for index, id := range ids {
				if entry, found, err := reader.Find(id); err != nil || found != (index == 0) || found && entry != expected {
					t.Fatalf("variant %d of %+v: entry %+v, found %t, error %v", index, expected, entry, found, err)
				}
				if hasMismatch := reader.HasChecksumMismatch(id); hasMismatch != (index == 3) {
					t.Fatalf("variant %d of %+v: checksum mismatch %t", index, expected, hasMismatch)
				}
			}
		}
	})
}

type countingReader struct {
	*bytes.Reader
	readCount int
}

func (r *countingReader) ReadAt(destination []byte, offset int64) (int, error) {
	r.readCount++
	return r.Reader.ReadAt(destination, offset)
}

func TestFindReadsOnePage(t *testing.T) {
	entries := makeEntries(5*entriesPerPage, 1)
	reader, pages := encodeReader(entries)
	counter := &countingReader{Reader: bytes.NewReader(pages)}
	reader.Pages = counter
	for _, entry := range entries {
		_, found, err := reader.Find(entry.ID)
		require.NoError(t, err)
		require.True(t, found)
	}
	require.Equal(t, len(entries), counter.readCount)
}

func TestMisplacedPageIsCorrupt(t *testing.T) {
	entries := makeEntries(2*entriesPerPage, 1)
	reader, pages := encodeReader(entries)
	_, otherPages := EncodeIndex(entries[1:])
	for name, page := range map[string][]byte{"zeroed": make([]byte, IndexPageSize), "shifted": pages[IndexPageSize:], "other index": otherPages} {
		copy(pages[:IndexPageSize], page)
		_, _, err := reader.Find(entries[0].ID)
		require.ErrorIs(t, err, errcode.Corrupt, name)
		_, err = reader.ListEntries()
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}
}

func FuzzDamagedPageIsNeverAbsence(f *testing.F) {
	f.Add(uint16(0), []byte{0xff}, uint16(0))
	f.Add(uint16(checksumOffset), []byte{1, 2, 3, 4, 5}, uint16(entriesPerPage))
	f.Add(uint16(IndexPageSize), []byte{9}, uint16(3))
	entries := makeEntries(2*entriesPerPage+1, 3)
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, entryIndex uint16) {
		reader, pages := encodeReader(entries)
		copy(pages[int(offset)%len(pages):], damage)
		expected := entries[int(entryIndex)%len(entries)]
		if entry, _, err := reader.Find(expected.ID); err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
		} else {
			require.Equal(t, expected, entry)
		}
	})
}
