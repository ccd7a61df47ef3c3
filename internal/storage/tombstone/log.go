package tombstone

// prefixDistances selects the prefixes that two logs compare, as distances from the end of one of
// them. Members store deletes in nearly the same order, so logs differ only near their ends. The
// values are part of the wire format.
var prefixDistances = [...]int{0, 1, 4, 16, 64, 256}

// Log is an immutable list of distinct tombstones, in the order in which one server stored them.
type Log struct {
	Entries []Tombstone
	// Digest is the sum of the hashes of Entries, so it does not depend on their order.
	Digest uint64
	// DeletedBytes is the sum of the record sizes of Entries.
	DeletedBytes int64
	// DeletedCount is the number of Entries that have the size of a needle.
	DeletedCount int64
	// CancellationCount is the number of Entries that cancel an upload.
	CancellationCount int64
}

// ListPrefixDigests returns the input of another server's FindCommonPrefix.
func (l Log) ListPrefixDigests() []uint64 {
	var digests []uint64
	prefix := l
	for _, distance := range prefixDistances {
		if distance < len(l.Entries) {
			prefix = prefix.getPrefix(len(l.Entries) - distance)
			digests = append(digests, prefix.Digest)
		}
	}
	return digests
}

// FindCommonPrefix returns the length of a prefix of l whose entries are all in another log.
func (l Log) FindCommonPrefix(otherLength int, otherDigests []uint64) int {
	for index := range min(len(otherDigests), len(prefixDistances)) {
		length := otherLength - prefixDistances[index]
		if length <= 0 || length > len(l.Entries) {
			continue
		}
		if l = l.getPrefix(length); l.Digest == otherDigests[index] {
			return length
		}
	}
	return 0
}

func (l Log) getPrefix(length int) Log {
	for _, removed := range l.Entries[length:] {
		l.Digest -= removed.computeHash()
		l.addToTotals(removed, -1)
	}
	l.Entries = l.Entries[:length]
	return l
}

func (l *Log) addToTotals(tombstone Tombstone, sign int64) {
	l.DeletedBytes += sign * int64(tombstone.RecordSize)
	if tombstone.RecordSize > UnknownRecordSize {
		l.DeletedCount += sign
	}
	if tombstone.IsCancellation() {
		l.CancellationCount += sign
	}
}
