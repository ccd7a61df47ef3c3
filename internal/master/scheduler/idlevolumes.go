package scheduler

import (
	"runtime"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// idleChunkSize is the number of volumes that one goroutine plans at a time. Smaller batches are planned serially.
const idleChunkSize = 64

// idlePlan is the decision for an idle sealed volume. Its record is nil for any other volume.
type idlePlan struct {
	record   *lifecycle.Record
	decision lifecycle.Decision
}

// planIdleVolumes uses every processor, because a new leader plans all volumes, and nearly all need no work. The
// caller's mutex keeps the registry unchanged. The result has an element for each entry, until the next call.
func (s *Scheduler) planIdleVolumes(environment *lifecycle.Environment, entries []*volume) []idlePlan {
	s.idlePlans = append(s.idlePlans[:0], make([]idlePlan, len(entries))...)
	if len(entries) <= idleChunkSize || runtime.GOMAXPROCS(0) == 1 {
		return s.idlePlans
	}
	var offsets []int
	for offset := 0; offset < len(entries); offset += idleChunkSize {
		offsets = append(offsets, offset)
	}
	_ = parallel.RunAll(offsets, runtime.GOMAXPROCS(0), func(offset int) error {
		probe, buffer := lifecycle.NewIdleProbe(environment), new(registry.ReportBuffer)
		for index := offset; index < min(offset+idleChunkSize, len(entries)); index++ {
			entry := entries[index]
			record := s.state.GetRecord(entry.id)
			if record == nil || record.Placement == nil || record.Placement.State != clustermap.Sealed {
				continue
			}
			if decision, isIdle := probe.PlanIfIdle(&entry.planner, record, s.registry.CopyReports(entry.id, buffer)); isIdle {
				s.idlePlans[index] = idlePlan{record, decision}
			}
		}
		return nil
	})
	return s.idlePlans
}

// listRecordedVolumes returns a sorted list. Inventories are sorted too, so work in this order reads memory sequentially.
func (s *Scheduler) listRecordedVolumes() (ids []clustermap.VolumeID) {
	for _, record := range s.state.ListRecords() {
		ids = append(ids, record.Volume)
	}
	slices.Sort(ids)
	return ids
}
