// Package bench runs a workload against a bellstore cluster, and reports on the recorded history.
package bench

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// The phases of a run.
const (
	PhaseLoad    = "load"
	PhaseSeal    = "seal"
	PhaseTraffic = "traffic"
	PhaseAudit   = "audit"
)

// AllPhases lists the phases in the order in which they run.
var AllPhases = []string{PhaseLoad, PhaseSeal, PhaseTraffic, PhaseAudit}

// LocalOptions describes how to start a cluster on this machine.
type LocalOptions struct {
	// Binary is the path of the bellstore program.
	Binary string
	// Directory is the parent of the data directory, which is removed afterwards unless KeepsData is set.
	Directory string
	KeepsData bool
	BasePort  int

	MasterArguments, ServerArguments []string
}

// Config describes one driver's part of a run.
type Config struct {
	Workload *workload.Workload
	Phases   []string
	// Concurrency is the number of operations in flight in the load, the warm-up, the peak measurement and the audit.
	Concurrency int
	// Rate, unless zero, replaces the rate of the workload's traffic, so that two builds get the same load.
	Rate float64
	// HistoryPath, if set, receives the history.
	HistoryPath string
	Logger      *slog.Logger

	LocalOptions

	// Remote selects an existing cluster if it has endpoints.
	Remote    client.Config
	Partition traffic.Partition
	// DatasetPath, if set, holds this driver's photos between phases. OtherDatasetPaths add other
	// drivers' photos to the reads.
	DatasetPath       string
	OtherDatasetPaths []string
	// TrafficStart is the wall time at which the traffic starts, or zero for at once.
	TrafficStart history.Time
	// WarmsUp fills the time until TrafficStart with reads that are checked but not measured.
	WarmsUp bool
}

func (c *Config) isRemote() bool { return len(c.Remote.Endpoints) > 0 }

func (c *Config) hasPhase(phase string) bool { return slices.Contains(c.Phases, phase) }

// isCoordinator is true for the one driver that applies the faults and scrapes the metrics.
func (c *Config) isCoordinator() bool { return c.Partition.Index == 0 }

func (c *Config) validate() error {
	p := &workload.ProblemList{}
	for _, phase := range c.Phases {
		p.CheckChoice("an element of --phases", phase, AllPhases...)
	}
	p.CheckCondition(len(c.Phases) > 0, "--phases is empty")
	workload.CheckRange(p, "--concurrency", c.Concurrency, 1, workload.MaxConcurrency)
	workload.CheckRange(p, "--driver-count", c.Partition.Count, 1, c.Workload.Dataset.PhotoCount)
	workload.CheckRange(p, "--driver-index", c.Partition.Index, 0, c.Partition.Count-1)
	workload.CheckRange(p, "--rate", c.Rate, 0, workload.MaxRate)
	p.CheckCondition(!c.WarmsUp || c.TrafficStart != 0, "--warm-up needs --start-at")
	if !c.isRemote() {
		p.CheckCondition(c.Binary != "", "give --bellstore to start a cluster, or --endpoints to use an existing one")
		p.CheckCondition(c.Partition.Count == 1 && c.hasPhase(PhaseLoad), "a new cluster needs the load phase and a single driver")
		return errors.Join(*p...)
	}
	needsProcesses := slices.ContainsFunc(c.Workload.Faults, func(fault workload.Fault) bool { return !fault.IsJob() })
	p.CheckCondition(!needsProcesses || !c.hasPhase(PhaseTraffic),
		"with --endpoints, only the actions move_pieces, seal, compact, scrub and await_repair are possible; apply the others externally and give their log to 'bellbench check'")
	p.CheckCondition(c.Partition.Count == 1 || c.Workload.Traffic.LoadFraction == 0,
		"several drivers cannot measure the healthy peak together; set traffic.rate_per_s or traffic.closed_loop_concurrency")
	p.CheckCondition(len(c.Workload.Background) == 0, "background streams need a local cluster, not --endpoints")
	p.CheckCondition(c.Partition.Count == 1 || c.Workload.Traffic.MinDuration == 0, "traffic.min_duration_s needs a single driver")
	isComplete := c.hasPhase(PhaseLoad) && c.hasPhase(PhaseTraffic) && c.hasPhase(PhaseAudit)
	p.CheckCondition(c.DatasetPath != "" || isComplete || slices.Equal(c.Phases, []string{PhaseSeal}),
		"--dataset is required to run the load, traffic and audit phases separately")
	return errors.Join(*p...)
}
