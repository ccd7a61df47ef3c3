// Package bench runs a workload against a bellstore cluster, and reports on the recorded history.
package bench

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/history"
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
	// Concurrency is the number of operations in flight in the load, the peak measurement and the audit.
	Concurrency int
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
}

func (c *Config) isRemote() bool { return len(c.Remote.Endpoints) > 0 }

func (c *Config) hasPhase(phase string) bool { return slices.Contains(c.Phases, phase) }

// isCoordinator is true for the one driver that applies the faults and scrapes the metrics.
func (c *Config) isCoordinator() bool { return c.Partition.Index == 0 }

func (c *Config) validate() error {
	for _, phase := range c.Phases {
		if !slices.Contains(AllPhases, phase) {
			return fmt.Errorf("--phases has %q, expected any of %s", phase, strings.Join(AllPhases, ", "))
		}
	}
	needsProcesses := slices.ContainsFunc(c.Workload.Faults, func(fault workload.Fault) bool { return fault.Action != workload.MoveShards })
	isComplete := !slices.ContainsFunc(AllPhases, func(phase string) bool { return phase != PhaseSeal && !c.hasPhase(phase) })
	switch {
	case len(c.Phases) == 0:
		return errors.New("--phases is empty")
	case c.Concurrency < 1 || c.Concurrency > workload.MaxConcurrency:
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", c.Concurrency, workload.MaxConcurrency)
	case c.Partition.Index < 0 || c.Partition.Index >= c.Partition.Count:
		return fmt.Errorf("--driver-index is %d, expected at least 0 and less than --driver-count %d", c.Partition.Index, c.Partition.Count)
	case !c.isRemote() && c.Binary == "":
		return errors.New("give --bellstore to start a cluster, or --endpoints to use an existing one")
	case !c.isRemote() && (c.Partition.Count > 1 || !c.hasPhase(PhaseLoad)):
		return errors.New("a new cluster needs the load phase and a single driver; give --endpoints to use an existing one")
	case !c.isRemote():
		return nil
	case needsProcesses && c.hasPhase(PhaseTraffic):
		return errors.New("with --endpoints, move_pieces is the only possible fault; apply the others externally and give their log to 'bellbench check'")
	case c.Partition.Count > 1 && c.Workload.Traffic.LoadFraction > 0:
		return errors.New("several drivers cannot measure the healthy peak together; set traffic.rate_per_s or traffic.closed_loop_concurrency")
	case c.DatasetPath == "" && !isComplete && !slices.Equal(c.Phases, []string{PhaseSeal}):
		return errors.New("--dataset is required to run the load, traffic and audit phases separately")
	}
	return nil
}
