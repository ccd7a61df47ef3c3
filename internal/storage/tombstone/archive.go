package tombstone

import "slices"

// minArchivableCount is the smallest length of Log.Entries of which some can be archived. The latest
// checkpointInterval entries always stay, so that a member computes all its prefix digests from memory.
const minArchivableCount = 2 * checkpointInterval

// archive stands in memory for the first entries of a log, which are only in its file. It is immutable.
type archive struct {
	// count is a multiple of checkpointInterval.
	count int
	// keys omits the marks, which every heartbeat and upload looks up.
	keys  keySet
	marks []Tombstone
}

// isMark reports whether t is the upload mark or the seal mark.
func (t Tombstone) isMark() bool { return t.Cookie == 0 && (t.Key == 0 || t.Key == NewSealMark().Key) }

// mayContain is false only if a, which may be nil, lacks t, or has it among its marks.
func (a *archive) mayContain(t Tombstone) bool {
	return a != nil && !t.isMark() && a.keys.hasKey(t.Key)
}

// extend returns the archive of the entries of a, which may be nil, and then entries.
func (a *archive) extend(entries []Tombstone) *archive {
	if a == nil {
		a = &archive{}
	}
	extended, values := &archive{count: a.count + len(entries), marks: slices.Clip(a.marks)}, a.keys.listValues()
	for _, entry := range entries {
		if entry.isMark() {
			extended.marks = append(extended.marks, entry)
		} else {
			values = append(values, getKeyValue(entry.Key))
		}
	}
	extended.keys = newKeySet(values)
	return extended
}

// countArchivableEntries returns a multiple of checkpointInterval.
func (l Log) countArchivableEntries() int {
	return max(len(l.Entries)/checkpointInterval-1, 0) * checkpointInterval
}

// archiveEntries returns equal contents that share no entries with c, and keep fewer than minArchivableCount.
func (c *Contents) archiveEntries() Contents {
	archived, count := Contents{State: c.State}, c.Log.countArchivableEntries()
	archived.Log.archive, archived.Log.Entries = c.Log.archive.extend(c.Log.Entries[:count]), slices.Clone(c.Log.Entries[count:])
	archived.reserveBuckets(len(archived.Log.Entries))
	return archived
}

// maxSummarizedCount keeps a summary within the limit of a header.
const maxSummarizedCount = 1 << 21

// storedSummary describes the records at the start of a file, so that a start need not read them.
type storedSummary struct {
	Checkpoints       []uint64 `cbor:"1,keyasint"`
	Keys              keySet   `cbor:"2,keyasint"`
	Marks             []byte   `cbor:"3,keyasint,omitempty"`
	DeletedBytes      int64    `cbor:"4,keyasint,omitempty"`
	DeletedCount      int64    `cbor:"5,keyasint,omitempty"`
	CancellationCount int64    `cbor:"6,keyasint,omitempty"`
	AbsentCount       int64    `cbor:"7,keyasint,omitempty"`
}

func (l Log) countSummarizableEntries() int {
	return min(max(l.Len()/checkpointInterval-1, 0)*checkpointInterval, maxSummarizedCount)
}

// newStoredSummary returns nil for a short log. log must have no archive.
func newStoredSummary(log Log) *storedSummary {
	entries := log.Entries[:log.countSummarizableEntries()]
	if len(entries) == 0 {
		return nil
	}
	prefix := Log{Entries: make([]Tombstone, 0, len(entries))}
	for _, entry := range entries {
		prefix.appendEntry(entry)
	}
	archived := prefix.archive.extend(entries)
	return &storedSummary{
		prefix.checkpoints, archived.keys, EncodeList(archived.marks), prefix.DeletedBytes, prefix.DeletedCount, prefix.CancellationCount, prefix.AbsentCount,
	}
}

// countEntries is zero for a nil s.
func (s *storedSummary) countEntries() int {
	if s == nil {
		return 0
	}
	return len(s.Checkpoints) * checkpointInterval
}

// buildLog returns the log whose entries are all archived. s must describe some.
func (s *storedSummary) buildLog() Log {
	marks, _ := DecodeList(s.Marks) // The header's checksum covers the length.
	return Log{
		archive: &archive{s.countEntries(), s.Keys, marks}, checkpoints: s.Checkpoints, Digest: s.Checkpoints[len(s.Checkpoints)-1],
		DeletedBytes: s.DeletedBytes, DeletedCount: s.DeletedCount, CancellationCount: s.CancellationCount, AbsentCount: s.AbsentCount,
	}
}
