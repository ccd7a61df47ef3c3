package tombstone

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

var tombstoneGenerator = rapid.Custom(func(t *rapid.T) Tombstone {
	return Tombstone{Key: photoid.Key(rapid.IntRange(0, 20).Draw(t, "key")), Cookie: rapid.Uint64Range(0, 3).Draw(t, "cookie"), RecordSize: 1}
})

func buildContents(tombstones ...[]Tombstone) *Contents {
	var contents Contents
	contents.Apply(Update{Tombstones: slices.Concat(tombstones...)})
	return &contents
}

func TestContentsAreASetOfKeysAndCookies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		added := rapid.SliceOf(tombstoneGenerator).Draw(t, "added")
		probe := tombstoneGenerator.Draw(t, "probe")
		contents := buildContents(added)
		_, found := contents.Find(photoid.ID{Key: probe.Key, Cookie: probe.Cookie})
		require.Equal(t, slices.Contains(added, probe), found)
		require.EqualValues(t, len(contents.Log.Entries), contents.Log.DeletedBytes)
		reordered := buildContents(rapid.Permutation(added).Draw(t, "reordered"), added)
		require.Equal(t, contents.Log.Digest, reordered.Log.Digest)
	})
}

func findCommonPrefix(log, other Log) int {
	return log.FindCommonPrefix(len(other.Entries), other.ListPrefixDigests())
}

func TestCommonPrefixIsContainedInTheOtherLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SliceOf(tombstoneGenerator), 3, 3).Draw(t, "lists")
		log, other := buildContents(lists[0], lists[1]).Log, buildContents(lists[0], lists[2]).Log
		require.Subset(t, other.Entries, log.Entries[:findCommonPrefix(log, other)])
	})
}

func TestCommonPrefixEndsNearTheFirstDifference(t *testing.T) {
	shared := newTombstones(0, 1000)
	log := buildContents(shared, newTombstones(2000, 500)).Log
	require.Equal(t, 1500, findCommonPrefix(log, log))
	require.Equal(t, 1000, findCommonPrefix(log, buildContents(shared).Log))
	require.Equal(t, 998, findCommonPrefix(log, buildContents(shared, newTombstones(3000, 2)).Log))
}

func TestCommonPrefixOfLongLogsLeavesLittleToResend(t *testing.T) {
	const sharedCount = 100_000
	shared := newTombstones(0, sharedCount)
	for _, depth := range []int{257, 512, 5000, 20_000} {
		own, other := newTombstones(sharedCount, depth), newTombstones(2*sharedCount, depth)
		for name, logs := range map[string][2]Log{
			"the other log is ahead": {buildContents(shared).Log, buildContents(shared, other).Log},
			"the ends differ":        {buildContents(shared, own).Log, buildContents(shared, other).Log},
		} {
			length := findCommonPrefix(logs[0], logs[1])
			require.LessOrEqual(t, length, sharedCount, name)
			require.Less(t, sharedCount-length, 3*depth, "%s by %d entries", name, depth)
		}
	}
}

func TestPrefixDigestsMatchTheirPrefixes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := newTombstones(0, rapid.IntRange(0, 9*checkpointInterval).Draw(t, "count"))
		log := buildContents(entries).Log
		digests, lengths := log.ListPrefixDigests(), appendPrefixLengths(nil, len(entries))
		require.Len(t, digests, len(lengths))
		for index, length := range lengths {
			require.Equal(t, buildContents(entries[:length]).Log.Digest, digests[index])
		}
		require.Equal(t, len(entries), log.FindCommonPrefix(len(entries), digests[:min(len(digests), len(prefixDistances))]), "query of an earlier version")
	})
}
