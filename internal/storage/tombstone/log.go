package tombstone

import "slices"

// prefixDistances selects the prefixes that two logs compare, as distances from the end of one of
// them. Members store deletes in nearly the same order, so logs differ mostly near their ends. The
// values are part of the wire format.
var prefixDistances = [...]int{0, 1, 4, 16, 64, 256}

// checkpointInterval is the distance between the prefixes whose digests a Log stores. It is part of the wire format.
const checkpointInterval = 256

// Log is an immutable list of distinct tombstones, in the order in which one server stored them.
type Log struct {
	// Entries lacks the first CountArchived entries. Only a Log from Journal.GetState can have such entries, and all
	// other fields include them.
	Entries []Tombstone
	// Digest is the sum of the hashes of the entries, so it does not depend on their order.
	Digest uint64
	// DeletedBytes is the sum of the record sizes of Entries.
	DeletedBytes int64
	// DeletedCount is the number of Entries that have the size of a needle.
	DeletedCount int64
	// CancellationCount is the number of Entries that cancel an upload.
	CancellationCount int64
	// AbsentCount is the number of Entries that are results of NewAbsent.
	AbsentCount int64

	// checkpoints[i] is the digest of the first (i+1)*checkpointInterval entries.
	checkpoints []uint64
	archive     *archive
}

// CountArchived returns the number of entries that precede Entries, and are only in the journal's file.
func (l Log) CountArchived() int {
	if l.archive == nil {
		return 0
	}
	return l.archive.count
}

// Len returns the number of entries, archived or not.
func (l Log) Len() int { return l.CountArchived() + len(l.Entries) }

// appendPrefixLengths appends, in descending order, the lengths of the prefixes by which a log of entryCount
// entries is compared. After prefixDistances, the distance doubles with each one, so what a peer sends is
// proportional to the depth of the first difference, and not to the length of the log.
func appendPrefixLengths(lengths []int, entryCount int) []int {
	for _, distance := range prefixDistances {
		if distance < entryCount {
			lengths = append(lengths, entryCount-distance)
		}
	}
	for alignment := checkpointInterval; 2*alignment <= entryCount; alignment *= 2 {
		lengths = append(lengths, (entryCount/alignment-1)*alignment)
	}
	return lengths
}

// ListPrefixDigests returns the input of another server's FindCommonPrefix.
func (l Log) ListPrefixDigests() []uint64 {
	var digests []uint64
	previousLength, digest := l.Len(), l.Digest
	for _, length := range appendPrefixLengths(make([]int, 0, 32), l.Len()) {
		previousLength, digest = length, l.shortenPrefix(previousLength, digest, length)
		digests = append(digests, digest)
	}
	return digests
}

// HasPrefix reports whether the first length entries are known to have digest. Among the archived entries, only
// the digests at multiples of checkpointInterval are known.
func (l Log) HasPrefix(length int, digest uint64) bool {
	isKnown := length >= l.CountArchived() || length%checkpointInterval == 0
	return length <= l.Len() && isKnown && l.GetPrefixDigest(length) == digest
}

// GetPrefixDigest returns the digest of the first length entries, which must be known.
func (l Log) GetPrefixDigest(length int) uint64 { return l.shortenPrefix(l.Len(), l.Digest, length) }

// FindCommonPrefix returns the length of a prefix of l whose entries are all in another log.
func (l Log) FindCommonPrefix(otherLength int, otherDigests []uint64) int {
	for index, length := range appendPrefixLengths(make([]int, 0, 32), otherLength) {
		if index < len(otherDigests) && l.HasPrefix(length, otherDigests[index]) {
			return length
		}
	}
	return 0
}

// shortenPrefix returns the digest of the first length entries, given that of a longer prefix. It hashes fewer than
// checkpointInterval entries.
func (l Log) shortenPrefix(longerLength int, digest uint64, length int) uint64 {
	if length == 0 {
		return 0
	}
	if index := (length - 1) / checkpointInterval; (index+1)*checkpointInterval <= longerLength {
		longerLength, digest = (index+1)*checkpointInterval, l.checkpoints[index]
	}
	for index := length; index < longerLength; index++ {
		digest -= l.Entries[index-l.CountArchived()].computeHash()
	}
	return digest
}

// clipSlices lets a copy of a Log grow without a write to the arrays of the original.
func (l *Log) clipSlices() {
	l.Entries, l.checkpoints = slices.Clip(l.Entries), slices.Clip(l.checkpoints)
}

func (l *Log) appendEntry(tombstone Tombstone) {
	l.Entries = append(l.Entries, tombstone)
	l.Digest += tombstone.computeHash()
	if l.Len()%checkpointInterval == 0 {
		l.checkpoints = append(l.checkpoints, l.Digest)
	}
	l.DeletedBytes += int64(tombstone.RecordSize)
	if tombstone.RecordSize > UnknownRecordSize {
		l.DeletedCount++
	}
	if tombstone.IsCancellation() {
		l.CancellationCount++
	}
	if tombstone.IsAbsent() {
		l.AbsentCount++
	}
}
