package history

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const second Time = 1_000_000

func getServerName(index int) string { return fmt.Sprintf("server-%d", index) }

func newFile(kind datadir.Subdirectory, serverIndex, shardIndex int) File {
	return File{Interval: Interval{0, Never}, Server: getServerName(serverIndex), Kind: kind, Volume: 7, ShardIndex: shardIndex}
}

// newSealedHistory has one photo, whose volume has shard i on server i.
func newSealedHistory() *History {
	h := &History{Photos: []Photo{{Volume: 7, Upload: Interval{0, second}, Delete: Interval{Never, Never}}}}
	for index := range 14 {
		h.Files = append(h.Files, newFile(datadir.Shards, index, index))
	}
	return h
}

type mutation func(*History)

// unsealVolume puts the replicas on servers 0 to 2.
func unsealVolume(h *History) {
	for index := range h.Files {
		h.Files[index].Kind = datadir.Journals
	}
	for index := range 3 {
		h.Files = append(h.Files, newFile(datadir.Replicas, index, 0))
	}
}

func stopServers(start, end Time, indexes ...int) mutation {
	return func(h *History) {
		for _, index := range indexes {
			h.Outages = append(h.Outages, Outage{Interval: Interval{start * second, end * second}, Server: getServerName(index)})
		}
	}
}

func endFiles(count int, end Time, isDamaged bool) mutation {
	return func(h *History) {
		for index := range count {
			h.Files[index].End, h.Files[index].IsDamaged = end*second, isDamaged
		}
	}
}

func copyFirstShard(h *History) { h.Files = append(h.Files, newFile(datadir.Shards, 20, 0)) }

// addJournals gives a journal to the servers from firstIndex to lastIndex.
func addJournals(firstIndex, lastIndex int) mutation {
	return func(h *History) {
		for index := firstIndex; index <= lastIndex; index++ {
			h.Files = append(h.Files, newFile(datadir.Journals, index, 0))
		}
	}
}

func changeAddress(h *History) { h.Outages[0].HasNewAddress = true }

func deletePhoto(start, end Time) mutation {
	return func(h *History) { h.Photos[0].Delete = Interval{start, end} }
}

func describeVerdict(v *Verdict) (description string) {
	for name, count := range map[string]int{
		"lost": v.LostUploads.Count, "failed": v.FailedReads.Count, "wrong": v.WrongReads.Count, "returned": v.ReturnedDeletes.Count,
		"slow": v.SlowReads.Count, "exempt": v.ExemptReadCount, "unchecked": v.UncheckedReadCount,
	} {
		if count > 0 {
			description += name
		}
	}
	return description
}

func TestCheckPromises(t *testing.T) {
	// Each read starts at 10 s.
	for _, test := range []struct {
		name           string
		outcome        Outcome
		latencySeconds uint32
		mutations      []mutation
		expected       string
	}{
		{"exact read", Exact, 1, nil, ""},

		{"not found", NotFound, 1, nil, "lost"},
		{"not found before the delete", NotFound, 1, []mutation{deletePhoto(12*second, 13*second)}, "lost"},
		{"not found beyond the tolerance", NotFound, 1, []mutation{stopServers(5, 20, 0, 1, 2, 3, 4)}, "lost"},
		{"not found after an unacknowledged delete", NotFound, 1, []mutation{deletePhoto(5*second, Never)}, ""},

		{"failure", Failed, 1, nil, "failed"},
		{"failure with 4 down", Failed, 1, []mutation{stopServers(5, 20, 0, 1, 2, 3, 30)}, "failed"},
		{"failure with 5 down", Failed, 1, []mutation{stopServers(5, 20, 0, 1, 2, 3, 4)}, "exempt"},
		{"failure with 5 down midway", Failed, 3, []mutation{stopServers(11, 12, 0, 1, 2, 3, 4)}, "exempt"},
		{"failure after recovery", Failed, 1, []mutation{stopServers(5, 9, 0, 1, 2, 3, 4)}, "failed"},
		{"failure with 3 and then 3 down", Failed, 3, []mutation{stopServers(5, 11, 0, 1, 2), stopServers(12, 20, 3, 4, 5)}, "failed"},
		{"failure with 3 corrupt and 2 down", Failed, 1, []mutation{endFiles(3, 5, true), stopServers(5, 20, 3, 4)}, "exempt"},
		{"failure after a repair", Failed, 1, []mutation{endFiles(5, 5, true), copyFirstShard}, "failed"},
		{"failure with 5 down and a copy on a server without a journal", Failed, 1, []mutation{addJournals(0, 13), stopServers(5, 20, 0, 1, 2, 3, 4), copyFirstShard}, "failed"},
		{"failure with 5 down and a copy on a new member", Failed, 1, []mutation{addJournals(0, 13), stopServers(5, 20, 0, 1, 2, 3, 4), copyFirstShard, addJournals(20, 20)}, "failed"},
		{"failure with 4 down after the store dropped a journal", Failed, 1, []mutation{addJournals(0, 12), stopServers(5, 20, 0, 1, 2, 3)}, "failed"},
		{"failure with 5 corrupt and a copy on a server without a journal", Failed, 1, []mutation{addJournals(0, 13), endFiles(5, 5, true), copyFirstShard}, "failed"},
		{"failure after the store dropped 5", Failed, 1, []mutation{endFiles(5, 5, false)}, "failed"},
		{"failure with 2 replicas down", Failed, 1, []mutation{unsealVolume, stopServers(5, 20, 1, 2, 3, 4)}, "failed"},
		{"failure with 3 replicas down", Failed, 1, []mutation{unsealVolume, stopServers(5, 20, 0, 1, 2)}, "exempt"},
		{"failure with 5 members down", Failed, 1, []mutation{unsealVolume, stopServers(5, 20, 3, 4, 5, 6, 7)}, "exempt"},
		{"failure with a replica dropped early", Failed, 1, []mutation{unsealVolume, func(h *History) { h.Files[14].End = second }, stopServers(5, 20, 1, 2)}, "failed"},

		{"wrong bytes", Mismatch, 1, nil, "wrong"},
		{"wrong bytes of a deleted photo", Mismatch, 1, []mutation{deletePhoto(second, 2*second)}, "wrong"},
		{"wrong bytes of an unknown photo", Mismatch, 1, []mutation{func(h *History) { h.Photos = nil }}, "wrong"},
		{"unknown photo", NotFound, 1, []mutation{func(h *History) { h.Photos = nil }}, "unchecked"},

		{"read after the acknowledgement", Exact, 1, []mutation{deletePhoto(5*second, 10*second-1)}, "returned"},
		{"read during the delete", Exact, 1, []mutation{deletePhoto(5*second, 10*second+1)}, ""},
		{"read after an unacknowledged delete", Exact, 1, []mutation{deletePhoto(5*second, Never)}, ""},

		{"slow read", Exact, 3, nil, "slow"},
		{"slow read across a move", Exact, 3, []mutation{copyFirstShard, endFiles(1, 12, false)}, ""},
		{"slow read long after a move", Exact, 5, []mutation{copyFirstShard, endFiles(1, 12, false)}, "slow"},
		{"slow read across a restart", Exact, 3, []mutation{stopServers(5, 12, 0)}, "slow"},
		{"slow read across an address change", Exact, 3, []mutation{stopServers(5, 12, 0), changeAddress}, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newSealedHistory()
			h.Reads = ReadList{{Start: 10 * second, LatencyMicroseconds: test.latencySeconds * uint32(second), Outcome: test.outcome}}
			for _, mutate := range test.mutations {
				mutate(h)
			}
			verdict := NewChecker(h, Options{}).CheckPromises()
			assert.Equal(t, test.expected, describeVerdict(verdict))
			isViolation := test.expected != "" && test.expected != "exempt" && test.expected != "unchecked"
			assert.Equal(t, isViolation, len(verdict.ListViolations()) > 0)
		})
	}
}

func TestFailedAuditIsLostUpload(t *testing.T) {
	h := newSealedHistory()
	h.AuditReads = ReadList{{Start: 10 * second, Outcome: Failed}}
	assert.Equal(t, "lost", describeVerdict(NewChecker(h, Options{}).CheckPromises()))
}

func TestFailedReadNamesAnErrorOfItsVolume(t *testing.T) {
	h := newSealedHistory()
	h.Reads = ReadList{{Start: 10*second + 1, Outcome: Failed}}
	h.VolumeErrors = map[VolumeSecond]string{NewVolumeSecond(7, 9*second): "earlier", NewVolumeSecond(7, 10*second): "no lease", NewVolumeSecond(8, 10*second): "other"}
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, Format.Save(path, h))
	loaded, err := Format.Load(path)
	require.NoError(t, err)
	violations := NewChecker(Merge(loaded), Options{}).CheckPromises().ListViolations()
	require.Len(t, violations, 1)
	assert.Contains(t, violations[0], "no lease")
}

func TestMergeFindsDeleteReturnedToAnotherDriver(t *testing.T) {
	loadPhase, trafficPhase := newSealedHistory(), newSealedHistory()
	deletePhoto(5*second, 6*second)(trafficPhase)
	merged := Merge(trafficPhase, loadPhase, &History{Reads: ReadList{{Start: 7 * second}}})
	assert.Equal(t, "returned", describeVerdict(NewChecker(merged, Options{ClockSkew: 900 * time.Millisecond}).CheckPromises()))
	assert.Empty(t, describeVerdict(NewChecker(merged, Options{ClockSkew: 1100 * time.Millisecond}).CheckPromises()))
}

func TestWorstWindowSpansWindowBoundary(t *testing.T) {
	h := newSealedHistory()
	h.Traffic = Interval{100 * second, 120 * second}
	// Each aligned window has 8 failures in 1,000 reads, which is below its p99.
	for index := range 2000 {
		read := Read{Start: h.Traffic.Start + Time(index)*second/100, LatencyMicroseconds: 1000}
		if index >= 992 && index < 1008 {
			read.Outcome = Failed
		}
		h.Reads = append(h.Reads, read)
	}
	checker := NewChecker(h, Options{})
	timeline := checker.BuildTimeline(10)
	require.Len(t, timeline.Seconds, 20)
	require.Len(t, timeline.Windows, 2)
	for _, window := range timeline.Windows {
		assert.InEpsilon(t, 1, float64(window.P99Milliseconds), 0.01)
	}
	assert.True(t, math.IsInf(float64(timeline.WorstWindow.P99Milliseconds), 1))
	assert.EqualValues(t, 16, timeline.WorstWindow.FailedCount)
	assert.InDelta(t, 99.2, checker.GetGoodput(), 0.001)

	deletePhoto(105*second, 106*second)(h)
	assert.EqualValues(t, 500, checker.SummarizeReads(h.Traffic).Count, "reads of a deleted photo are excluded")
}
