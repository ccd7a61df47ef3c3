package compare

import (
	"path"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

type direction string

const (
	higher direction = "higher"
	lower  direction = "lower"
)

// term names a median. The zero term has the value 1.
type term struct{ system, measure, unit string }

type ratio struct {
	name                   string
	numerator, denominator term
	better                 direction
}

var (
	// The peer has only HTTP, so its healthy peak is the reference of both interfaces.
	peerPeak   = term{Peer, measureHealthy, unitRate}
	healthyP99 = term{Bellstore, measureHealthyP99, unitP99}

	peerRatios = []ratio{
		{measureHealthy, term{Bellstore, measureHealthy, unitRate}, peerPeak, higher},
		{measureDegraded, term{Bellstore, measureDegraded, unitRate}, term{Peer, measureDegraded, unitRate}, higher},
		{measureBadDay, term{Peer, measureBadDay, unitP99}, term{Bellstore, measureBadDay, unitP99}, higher},
		{measureHTTP, term{Bellstore, measureHTTP, unitRate}, peerPeak, higher},
		{measureGateway, term{Bellstore, measureGateway, unitRate}, peerPeak, higher},
		{measureReplicated, term{Bellstore, measureReplicated, unitRate}, term{Peer, measureReplicated, unitRate}, higher},
		{measureUpload, term{Peer, measureUpload, unitTotalCPU}, term{Bellstore, measureUpload, unitTotalCPU}, higher},
		{measureSeal, term{Bellstore, measureSeal, unitThroughput}, term{Peer, measureSeal, unitThroughput}, higher},
		{measureRepair, term{Bellstore, measureRepair, unitThroughput}, term{Peer, measureRepair, unitThroughput}, higher},
	}
	selfRatios = []ratio{
		{"server_cpu_to_nginx", term{Bellstore, measureHealthy, unitServerCPU}, term{Nginx, measureHealthy, unitServerCPU}, lower},
		{"uploads_to_disk_limit", term{Bellstore, measureUpload, unitRate}, term{Bellstore, measureUpload, unitDiskLimit}, higher},
		{"shard_bytes", term{Bellstore, measureDegraded, unitShardBytes}, term{}, lower},
		{measureOverload, term{Bellstore, measureOverload, unitRate}, term{Bellstore, measureHealthy, unitRate}, higher},
		{measureBadDayKilled, term{Bellstore, measureBadDayKilled, unitP99}, healthyP99, lower},
		{measureBadDayPaused, term{Bellstore, measureBadDayPaused, unitP99}, healthyP99, lower},
		{measureSealP99, term{Bellstore, measureSealP99, unitP99}, healthyP99, lower},
		{measureRepairP99, term{Bellstore, measureRepairP99, unitP99}, healthyP99, lower},
		{measureScrubP99, term{Bellstore, measureScrubP99, unitP99}, healthyP99, lower},
	}
)

func computeMedian(values []history.Figure) history.Figure {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func (r *Report) computeRatios() {
	r.Medians, r.RatiosByPopularity = map[string]figures{}, figures{}
	for _, system := range allSystems {
		medians := figures{}
		for name, values := range r.groupValues(system) {
			medians[name] = computeMedian(values)
		}
		if len(medians) > 0 {
			r.Medians[system] = medians
		}
	}
	r.Ratios, r.SelfRatios = r.evaluateRatios(peerRatios), r.evaluateRatios(selfRatios)
}

// evaluateRatios returns the least favorable value of each ratio whose terms were measured.
func (r *Report) evaluateRatios(definitions []ratio) figures {
	worstValues := figures{}
	for _, definition := range definitions {
		for _, popularity := range append([]string{""}, AllPopularities...) {
			numerator, hasNumerator := r.getMedian(definition.numerator, popularity)
			denominator, hasDenominator := r.getMedian(definition.denominator, popularity)
			if !hasNumerator || !hasDenominator {
				continue
			}
			value := numerator / denominator
			if popularity != "" {
				r.RatiosByPopularity[path.Join(definition.name, popularity)] = value
			}
			if worst, found := worstValues[definition.name]; !found || (value < worst) == (definition.better == higher) {
				worstValues[definition.name] = value
			}
		}
	}
	return worstValues
}

func (r *Report) getMedian(t term, popularity string) (value history.Figure, isMeasured bool) {
	if t == (term{}) {
		return 1, true
	}
	value, isMeasured = r.Medians[t.system][label{t.measure, popularity}.getFigureName(t.unit)]
	return value, isMeasured
}
