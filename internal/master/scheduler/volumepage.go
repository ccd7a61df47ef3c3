package scheduler

import (
	"cmp"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// listVolumePage trims the candidates as it goes, so a short list does not cost a sort of all volumes.
func (s *Scheduler) listVolumePage(query protocol.VolumeQuery, maxCount int) (page []protocol.VolumeStatus, matchingCount int) {
	page = []protocol.VolumeStatus{}
	if maxCount <= 0 {
		return page, 0
	}
	offset := min(max(query.Offset, 0), len(s.volumes))
	endIndex := offset + min(maxCount, len(s.volumes))
	compare := func(a, b *volume) int {
		return cmp.Or(compareVolumes(query.Order, &a.status, &b.status), cmp.Compare(a.id, b.id))
	}
	var candidates []*volume
	isTrimmed := false
	for _, entry := range s.volumes {
		if !entry.matchesQuery(&query) {
			continue
		}
		if matchingCount++; isTrimmed && compare(entry, candidates[endIndex-1]) > 0 {
			continue
		}
		if candidates = append(candidates, entry); len(candidates)/2 > endIndex {
			slices.SortFunc(candidates, compare)
			candidates, isTrimmed = candidates[:endIndex], true
		}
	}
	slices.SortFunc(candidates, compare)
	for _, entry := range candidates[min(offset, len(candidates)):min(endIndex, len(candidates))] {
		status := entry.status
		status.Members, status.Replicas = entry.placement.Members[:], entry.placement.Replicas
		page = append(page, status)
	}
	return page, matchingCount
}

func (v *volume) matchesQuery(query *protocol.VolumeQuery) bool {
	return v.placement != nil && (query.Server == 0 || v.placement.HasMember(query.Server) || v.placement.HasReplica(query.Server)) &&
		(query.IDPart == "" || strings.Contains(v.id.String(), query.IDPart))
}

func compareVolumes(order protocol.VolumeOrder, a, b *protocol.VolumeStatus) int {
	switch order {
	case protocol.OrderByID:
		return 0
	case protocol.OrderBySize:
		return cmp.Compare(b.NeedleBytes, a.NeedleBytes)
	case protocol.OrderByGarbage:
		return cmp.Compare(getGarbageFraction(b), getGarbageFraction(a))
	default:
		return cmp.Or(getSeverity(b.Health)-getSeverity(a.Health), getStallRank(a)-getStallRank(b), a.FailureTolerance-b.FailureTolerance)
	}
}

// getStallRank sorts a stalled volume before the other healthy ones.
func getStallRank(status *protocol.VolumeStatus) int {
	if status.IsStalled && status.Health == protocol.Healthy {
		return 0
	}
	return 1
}

func getGarbageFraction(status *protocol.VolumeStatus) float64 {
	return float64(status.GarbageBytes) / float64(max(status.NeedleBytes, 1))
}
