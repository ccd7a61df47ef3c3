// Package compare measures bellstore, SeaweedFS and nginx in turn, with one dataset and one load generator.
package compare

import (
	"errors"
	"log/slog"
	"math"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// The systems. The peer runs first, because its healthy peak sets the rate of both bad days.
const (
	Peer      = "seaweedfs"
	Bellstore = "bellstore"
	Nginx     = "nginx"
)

const (
	// PeerGroup selects each measure that compares bellstore with the peer.
	PeerGroup = "peer"
	selfGroup = "self"

	measureUpload     = "upload_cpu"
	measureReplicated = "replicated_reads"
	measureSeal       = "seal"
	measureHealthy    = "healthy_reads"
	measureHTTP       = "http_reads"
	measureGateway    = "gateway_reads"
	measureDegraded   = "degraded_reads"
	measureRepair     = "repair"
	measureBadDay     = "bad_day_p99"

	measureOverload     = "overload"
	measureScrubP99     = "scrub_p99"
	measureSealP99      = "seal_p99"
	measureRepairP99    = "repair_p99"
	measureBadDayKilled = "bad_day_killed"
	measureBadDayPaused = "bad_day_paused"
	// measureHealthyP99 is the reference of the measures above, and runs with any of them.
	measureHealthyP99 = "healthy_p99"
)

var (
	// selfMeasures compare bellstore with itself.
	selfMeasures = []string{measureHealthyP99, measureOverload, measureScrubP99, measureSealP99, measureRepairP99, measureBadDayKilled, measureBadDayPaused}
	peerMeasures = []string{measureUpload, measureReplicated, measureSeal, measureHealthy, measureHTTP, measureGateway, measureDegraded, measureRepair, measureBadDay}
	// AllMeasures lists the groups of measures, and then every measure.
	AllMeasures = slices.Concat([]string{PeerGroup, selfGroup}, peerMeasures, selfMeasures)
	// AllPopularities lists the distributions under which each read measure runs.
	AllPopularities = []string{workload.Uniform, workload.Zipf}

	allSystems = []string{Peer, Bellstore, Nginx}
)

const (
	serversPerRack    = 3
	serversPerFailure = 15
	// minServerCount leaves a target for a move and one for a repair when a server has failed.
	minServerCount   = 17
	maxServerCount   = 1000
	minDatasetBytes  = 100_000_000
	maxDatasetBytes  = 1 << 40
	maxRepeatCount   = 100
	maxWindowSeconds = 3600
)

// Config describes a comparison.
type Config struct {
	bench.LocalOptions
	WeedBinary, NginxBinary string
	// Systems, if empty, selects each system whose binary is set.
	Systems, Measures, Popularities []string

	ServerCount  int
	DatasetBytes int64
	RepeatCount  int
	Concurrency  int
	ReaderCount  int
	// Duration is the length of each steady measurement, and WindowSeconds that of a bad day after its faults.
	Duration      time.Duration
	WindowSeconds int
	// BadDayRate, unless zero, replaces half of the peer's healthy peak as the rate of bad_day_p99.
	BadDayRate float64
	// PlotPath, if set, receives the plot of the bad day.
	PlotPath string
	Logger   *slog.Logger
}

func (c *Config) hasMeasure(measures ...string) bool {
	return slices.ContainsFunc(measures, func(measure string) bool { return slices.Contains(c.Measures, measure) })
}

func (c *Config) getRackCount() int { return c.ServerCount / serversPerRack }

// normalize validates c, and puts its systems in running order.
func (c *Config) normalize() error {
	p := &workload.ProblemList{}
	for _, list := range []struct {
		flag            string
		values, choices []string
	}{{"--systems", c.Systems, allSystems}, {"--measures", c.Measures, AllMeasures}, {"--popularity", c.Popularities, AllPopularities}} {
		for _, value := range list.values {
			p.CheckChoice("an element of "+list.flag, value, list.choices...)
		}
	}
	for group, measures := range map[string][]string{PeerGroup: peerMeasures, selfGroup: selfMeasures} {
		if c.hasMeasure(group) {
			c.Measures = slices.Concat(c.Measures, measures)
		}
	}
	c.selectSystems(p)
	p.CheckCondition(len(c.Measures) > 0 && len(c.Popularities) > 0, "--measures and --popularity must not be empty")
	p.CheckCondition(!c.hasMeasure(measureBadDay) || c.BadDayRate > 0 || !slices.Contains(c.Systems, Bellstore) || slices.Contains(c.Systems, Peer),
		"%s needs --weed or --bad-day-rate", measureBadDay)
	p.CheckCondition(c.PlotPath == "" || c.hasMeasure(measureBadDay) && strings.HasSuffix(strings.ToLower(c.PlotPath), ".png"),
		"--plot needs a path that ends in .png, and the measure %s", measureBadDay)
	workload.CheckRange(p, "--servers", c.ServerCount, minServerCount, maxServerCount)
	workload.CheckRange(p, "--base-port", c.BasePort, 1, math.MaxUint16-seaweed.GRPCPortOffset-c.ServerCount)
	workload.CheckRange(p, "--dataset-gb in bytes", c.DatasetBytes, minDatasetBytes, maxDatasetBytes)
	workload.CheckRange(p, "--repeats", c.RepeatCount, 1, maxRepeatCount)
	workload.CheckRange(p, "--concurrency", c.Concurrency, 1, workload.MaxConcurrency)
	workload.CheckRange(p, "--readers", c.ReaderCount, 1, workload.MaxReaderCount)
	workload.CheckRange(p, "--duration", c.Duration, 100*time.Millisecond, time.Hour)
	workload.CheckRange(p, "--window-seconds", c.WindowSeconds, 1, maxWindowSeconds)
	workload.CheckRange(p, "--bad-day-rate", c.BadDayRate, 0, workload.MaxRate)
	return errors.Join(*p...)
}

func (c *Config) selectSystems(p *workload.ProblemList) {
	binaries := map[string]struct{ flag, path string }{Peer: {"--weed", c.WeedBinary}, Bellstore: {"--bellstore", c.Binary}, Nginx: {"--nginx", c.NginxBinary}}
	var selected []string
	for _, system := range allSystems {
		if binary := binaries[system]; slices.Contains(c.Systems, system) || len(c.Systems) == 0 && binary.path != "" {
			_, err := exec.LookPath(binary.path)
			p.CheckCondition(err == nil, "%s needs the path of a program: %v", binary.flag, err)
			selected = append(selected, system)
		}
	}
	p.CheckCondition(len(selected) > 0, "give at least one of --bellstore, --weed and --nginx")
	c.Systems = selected
}
