package shard

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// maxRunLength trades the memory of the runs against the entries that a lookup decodes.
const maxRunLength = 32

// offsetTable locates the records of one data shard in about 6 bytes each. It holds only one byte of each cookie,
// so a hit is a candidate and a miss proves nothing. See docs/formats/index.md.
type offsetTable struct {
	runs []recordRun
	// entries holds for each record: the increase of its key (uvarint), its size (uvarint), the low byte of its cookie.
	entries []byte
}

// recordRun is a sequence of adjacent records.
type recordRun struct {
	offset   int64
	firstKey photoid.Key
	// position is the index of the run's first byte in offsetTable.entries.
	position uint32
}

// newOffsetTable takes entries that are sorted by key.
func newOffsetTable(entries []IndexEntry) *offsetTable {
	var table offsetTable
	var previous IndexEntry
	runLength := maxRunLength
	for _, entry := range entries {
		if runLength == maxRunLength || entry.Offset != previous.Offset+int64(previous.RecordSize) {
			table.runs = append(table.runs, recordRun{offset: entry.Offset, firstKey: entry.ID.Key, position: uint32(len(table.entries))})
			previous, runLength = entry, 0
		}
		table.entries = binary.AppendUvarint(table.entries, uint64(entry.ID.Key-previous.ID.Key))
		table.entries = binary.AppendUvarint(table.entries, uint64(entry.RecordSize))
		table.entries = append(table.entries, byte(entry.ID.Cookie))
		previous = entry
		runLength++
	}
	// The copies have no spare capacity.
	return &offsetTable{runs: slices.Clone(table.runs), entries: slices.Clone(table.entries)}
}

// findCandidate returns a record with the key of id and the low byte of its cookie. It may miss a repeated key.
func (t *offsetTable) findCandidate(id photoid.ID) (offset, size int64, found bool) {
	nextIndex := sort.Search(len(t.runs), func(index int) bool { return t.runs[index].firstKey > id.Key })
	if nextIndex == 0 {
		return 0, 0, false
	}
	run, encoded := t.runs[nextIndex-1], t.entries
	if nextIndex < len(t.runs) {
		encoded = encoded[:t.runs[nextIndex].position]
	}
	key, offset := run.firstKey, run.offset
	for encoded = encoded[run.position:]; len(encoded) > 0 && key <= id.Key; offset += size {
		keyIncrease, keyLength := binary.Uvarint(encoded)
		recordSize, sizeLength := binary.Uvarint(encoded[keyLength:])
		key, size = key+photoid.Key(keyIncrease), int64(recordSize)
		if key == id.Key && encoded[keyLength+sizeLength] == byte(id.Cookie) {
			return offset, size, true
		}
		encoded = encoded[keyLength+sizeLength+1:]
	}
	return 0, 0, false
}
