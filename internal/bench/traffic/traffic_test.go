package traffic

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const testPhotoCount = 100

var testSizes = []workload.SizeRange{{Weight: 1, MinBytes: 1, MaxBytes: 40}, {Weight: 0, MinBytes: 900, MaxBytes: 900}, {Weight: 1, MinBytes: 100, MaxBytes: 500}}

// memoryStore is correct unless a defect is set.
type memoryStore struct {
	ignoresDeletes bool
	alterContent   func([]byte) []byte

	mutex  sync.Mutex
	photos [][]byte
}

func (s *memoryStore) Put(_ context.Context, _ int, content []byte) (Reference, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.photos = append(s.photos, slices.Clone(content))
	return Reference{ID: strconv.Itoa(len(s.photos) - 1)}, nil
}

func (s *memoryStore) Get(_ context.Context, _ int, request ReadRequest) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := strconv.Atoi(request.ID)
	content := slices.Clone(s.photos[index])
	if content != nil && request.IsRange {
		content = content[request.Offset:][:request.Length]
	}
	if content != nil && s.alterContent != nil {
		content = s.alterContent(content)
	}
	if content == nil {
		return false, errcode.NotFound
	}
	return request.Matches(content), err
}

func (s *memoryStore) Delete(_ context.Context, _ int, photo Reference) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := strconv.Atoi(photo.ID)
	if !s.ignoresDeletes {
		s.photos[index] = nil
	}
	return err
}

func newLoadedDriver(t *testing.T, store Store, partition Partition) *Driver {
	driver := &Driver{Store: store, Catalog: NewCatalog(1, testSizes, partition), BatchConcurrency: 4}
	require.NoError(t, driver.LoadDataset(t.Context(), testPhotoCount))
	return driver
}

func newMixedPlan() Plan {
	return Plan{Traffic: workload.Traffic{Duration: 0.1, Rate: 5000, ReadWeight: 2, UploadWeight: 1, DeleteWeight: 1, RangeReadFraction: 0.5}, MaxDeletedFraction: 0.2}
}

func runAndAudit(t *testing.T, driver *Driver, plan Plan) *history.History {
	recorded, err := driver.RunTraffic(t.Context(), plan)
	require.NoError(t, err)
	audit, err := driver.AuditPhotos(t.Context())
	require.NoError(t, err)
	return history.Merge(recorded, audit)
}

func TestDefectsOfTheStoreAreDetected(t *testing.T) {
	for _, test := range []struct {
		store    *memoryStore
		expected string
	}{
		{&memoryStore{ignoresDeletes: true}, "deleted photo"},
		{&memoryStore{alterContent: func(content []byte) []byte { content[len(content)-1]++; return content }}, "wrong bytes"},
		{&memoryStore{alterContent: func(content []byte) []byte { content[0]++; return content }}, "wrong bytes"},
		{&memoryStore{alterContent: func(content []byte) []byte { return content[:len(content)-1] }}, "wrong bytes"},
		{&memoryStore{alterContent: func([]byte) []byte { return nil }}, "upload lost"},
	} {
		h := runAndAudit(t, newLoadedDriver(t, test.store, SingleDriver), newMixedPlan())
		violations := history.NewChecker(h, history.Options{}).CheckPromises().ListSafetyViolations()
		require.Len(t, violations, 1)
		assert.Contains(t, violations[0], test.expected)
		if test.store.alterContent != nil {
			assert.False(t, slices.ContainsFunc(h.Reads, func(read history.Read) bool { return read.Outcome == history.Exact }))
		}
	}
}

func TestWritesStayWithinTheirBudgets(t *testing.T) {
	driver, plan := newLoadedDriver(t, &memoryStore{}, SingleDriver), newMixedPlan()
	plan.MaxTotalBytes = driver.Catalog.GetTotals().Bytes + 3000
	h := runAndAudit(t, driver, plan)
	assert.Empty(t, history.NewChecker(h, history.Options{}).CheckPromises().ListSafetyViolations())
	totals := driver.Catalog.GetTotals()
	assert.InDelta(t, plan.MaxTotalBytes-500, totals.Bytes, 500)
	assert.InDelta(t, 18, totals.DeletedCount, 2)
	assert.Len(t, h.AuditReads, totals.PhotoCount)
}

func TestOpenLoopChargesStallToEveryScheduledRead(t *testing.T) {
	store := &memoryStore{}
	driver := newLoadedDriver(t, store, SingleDriver)
	plan := Plan{Traffic: workload.Traffic{Duration: 0.1, Rate: 1000, ReadWeight: 1}, Start: history.Now()}
	store.mutex.Lock()
	time.AfterFunc(200*time.Millisecond, store.mutex.Unlock)
	h, err := driver.RunTraffic(t.Context(), plan)
	require.NoError(t, err)
	require.Len(t, h.Reads, 100)
	for _, read := range h.Reads {
		assert.Zero(t, read.Start.Sub(plan.Start)%time.Millisecond)
		assert.GreaterOrEqual(t, read.End().Sub(read.Start), 100*time.Millisecond)
	}
}

func TestCancellationShortensTheTraffic(t *testing.T) {
	for _, rate := range []float64{0, 0.001} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		plan := NewReadPlan(workload.Popularity{}, time.Hour, 2)
		plan.Rate = rate
		h, err := newLoadedDriver(t, &memoryStore{}, SingleDriver).RunTraffic(ctx, plan)
		cancel()
		require.NoError(t, err)
		assert.Less(t, h.Traffic.Duration(), time.Minute)
	}
}

func TestDriversVerifyEachOthersSavedPhotos(t *testing.T) {
	store := &memoryStore{}
	var paths []string
	for index := range 2 {
		paths = append(paths, filepath.Join(t.TempDir(), "dataset"))
		require.NoError(t, newLoadedDriver(t, store, Partition{index, 2}).Catalog.SaveDataset(paths[index]))
	}
	var histories []*history.History
	for index := range 2 {
		driver := &Driver{Store: store, Catalog: NewCatalog(1, testSizes, Partition{index, 2}), BatchConcurrency: 4}
		require.NoError(t, driver.Catalog.RestoreDatasets(append(paths, paths[0])))
		require.Len(t, driver.Catalog.listEntries(), testPhotoCount)
		histories = append(histories, runAndAudit(t, driver, newMixedPlan()))
	}
	assert.Positive(t, history.NewChecker(histories[1], history.Options{}).CheckPromises().UncheckedReadCount)
	verdict := history.NewChecker(history.Merge(histories...), history.Options{}).CheckPromises()
	assert.Empty(t, verdict.ListSafetyViolations())
	assert.Zero(t, verdict.UncheckedReadCount)
	assert.ErrorContains(t, NewCatalog(2, testSizes, SingleDriver).RestoreDatasets(paths), "has seed 1")
}

func TestSamplerFollowsThePopularity(t *testing.T) {
	const sampleCount = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	for popularity, expectedShares := range map[workload.Popularity][]float64{
		{Kind: workload.Uniform}:                                {0.25, 0.25, 0.25, 0.25},
		{Kind: workload.Zipf, Exponent: 1}:                      {6.0 / 11, 3.0 / 11, 2.0 / 11, 0},
		{Kind: workload.Recency, Exponent: 1}:                   {0, 2.0 / 11, 3.0 / 11, 6.0 / 11},
		{Kind: workload.Hotspot, HotKeyCount: 1, HotShare: 0.7}: {0.7, 0.1, 0.1, 0.1},
	} {
		sample, shares := newSampler(popularity, 3), make([]float64, 4)
		for range sampleCount {
			shares[sample(random, len(shares))] += 1.0 / sampleCount
		}
		assert.InDeltaSlice(t, expectedShares, shares, 0.02, popularity.Kind)
	}
}

func BenchmarkVerifyPhoto(b *testing.B) {
	e := NewCatalog(1, []workload.SizeRange{{Weight: 1, MinBytes: 300_000, MaxBytes: 300_000}}, SingleDriver).allocateEntry()
	body := make([]byte, e.content.getSize())
	e.content.copyTo(body)
	for b.Loop() {
		require.True(b, e.newReadRequest().Matches(body))
	}
}

func BenchmarkPacerDelay(b *testing.B) {
	const rate = 2700
	var delays []history.Time
	start := history.Now()
	interval := history.Interval{Start: start, End: start + history.FromSeconds(float64(b.N)/rate)}
	require.NoError(b, runAtRate(b.Context(), interval, rate, func(scheduled history.Time) { delays = append(delays, history.Now()-scheduled) }))
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)/2]), "median-delay-µs")
}
