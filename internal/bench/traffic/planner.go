package traffic

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

const (
	// deletedReadFraction is the share of its reads that a deleted photo keeps. They test that it stays
	// deleted, and are few enough that cheap not-found answers do not lighten the load.
	deletedReadFraction = 1.0 / 16
	// maxDrawCount bounds the search for an undeleted photo.
	maxDrawCount = 16
)

type operationKind int

// The order matches planner.kinds.
const (
	readOperation operationKind = iota
	uploadOperation
	deleteOperation
)

type operation struct {
	kind        operationKind
	scheduled   history.Time
	readerIndex int
	entry       *entry
	// rangeLength is zero for a read of the whole photo.
	rangeOffset, rangeLength int
}

// planner draws the seeded sequence of operations.
type planner struct {
	plan    *Plan
	catalog *Catalog
	kinds   weightTable
	sample  sampler
	// The budgets are released evenly over the run, so that writes continue to its end.
	uploadByteBudget, deleteBudget float64

	mutex            sync.Mutex
	random           *rand.Rand
	nextUpload       *entry
	deleteCandidates []*entry
	uploadedBytes    int64
	deleteCount      int
}

func newPlanner(plan *Plan, catalog *Catalog) *planner {
	entries, totals := catalog.listEntries(), catalog.GetTotals()
	p := &planner{
		plan:             plan,
		catalog:          catalog,
		sample:           newSampler(plan.Popularity, cmp.Or(plan.ReadableCount, len(entries))),
		uploadByteBudget: math.MaxFloat64,
		deleteBudget:     plan.MaxDeletedFraction*float64(totals.PhotoCount) - float64(totals.DeletedCount),
		random:           rand.New(rand.NewPCG(plan.Seed, uint64(catalog.partition.Index))),
	}
	if plan.MaxTotalBytes > 0 {
		p.uploadByteBudget = float64(plan.MaxTotalBytes - totals.Bytes)
	}
	for _, weight := range []float64{plan.ReadWeight, plan.UploadWeight, plan.DeleteWeight} {
		p.kinds.addWeight(weight)
	}
	// Deleting a hot key would end the hotspot that the workload asks for.
	for _, e := range entries[min(plan.Popularity.HotKeyCount, len(entries)):] {
		if catalog.isOwned(e) && !e.isDeleteInvoked.Load() {
			p.deleteCandidates = append(p.deleteCandidates, e)
		}
	}
	return p
}

// drawOperation turns a write that exceeds its budget into a read.
func (p *planner) drawOperation(scheduled history.Time) operation {
	progress := scheduled.Sub(p.plan.Start).Seconds() / float64(p.plan.Duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := operation{kind: operationKind(p.kinds.chooseIndex(p.random)), scheduled: scheduled, readerIndex: int(p.random.Int32())}
	switch next.kind {
	case uploadOperation:
		next.entry = p.drawUpload(progress)
	case deleteOperation:
		next.entry = p.drawDelete(progress)
	}
	if next.entry != nil {
		return next
	}
	next.kind, next.entry = readOperation, p.drawRead()
	if size := next.entry.content.getSize(); p.random.Float64() < p.plan.RangeReadFraction {
		next.rangeOffset = p.random.IntN(size)
		next.rangeLength = 1 + p.random.IntN(size-next.rangeOffset)
	}
	return next
}

func (p *planner) drawRead() (e *entry) {
	entries := p.catalog.listEntries()
	for range maxDrawCount {
		e = entries[p.sample(p.random, cmp.Or(p.plan.ReadableCount, len(entries)))]
		if !e.isDeleteInvoked.Load() || p.random.Float64() < deletedReadFraction {
			break
		}
	}
	return e
}

func (p *planner) drawUpload(progress float64) *entry {
	if p.nextUpload == nil {
		p.nextUpload = p.catalog.allocateEntry()
	}
	e := p.nextUpload
	uploadedBytes := p.uploadedBytes + int64(e.content.getSize())
	if float64(uploadedBytes) > progress*p.uploadByteBudget {
		return nil
	}
	p.nextUpload, p.uploadedBytes = nil, uploadedBytes
	return e
}

func (p *planner) drawDelete(progress float64) *entry {
	lastIndex := len(p.deleteCandidates) - 1
	if lastIndex < 0 || float64(p.deleteCount+1) > progress*p.deleteBudget {
		return nil
	}
	p.deleteCount++
	index := p.random.IntN(lastIndex + 1)
	e := p.deleteCandidates[index]
	p.deleteCandidates[index] = p.deleteCandidates[lastIndex]
	p.deleteCandidates = p.deleteCandidates[:lastIndex]
	return e
}

func (p *planner) addDeleteCandidate(e *entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deleteCandidates = append(p.deleteCandidates, e)
}
