// Package suite runs a set of workloads on one or more builds in turn, each with its own bellbench and so its own client.
package suite

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

const (
	maxRepeatCount = 100
	maxStepCount   = 20
	// maxErrorTailSize bounds the output of a failed run that an error quotes.
	maxErrorTailSize = 600
)

// Config describes a suite.
type Config struct {
	WorkloadPaths []string
	// Builds lists directories with the programs bellstore and bellbench. The first is the reference.
	Builds      []string
	RepeatCount int
	// Rate, unless zero, replaces the rate that each workload has in its first run.
	Rate float64
	// CapacityStepCount, unless zero, is the number of runs of each capacity search.
	CapacityStepCount int
	// RunArguments are passed to each "bellbench run".
	RunArguments []string
	Logger       *slog.Logger
}

// Result is one run. It has a Report, an Error or both.
type Result struct {
	Workload string        `json:"workload"`
	Build    string        `json:"build"`
	Report   *bench.Report `json:"report,omitempty"`
	Error    string        `json:"error,omitempty"`
}

// Report lists the runs in their order.
type Report struct {
	Runs       []Result   `json:"runs"`
	Capacities []Capacity `json:"capacities,omitempty"`
}

func (c *Config) validate() error {
	p := &workload.ProblemList{}
	workload.CheckRange(p, "--repeats", c.RepeatCount, 1, maxRepeatCount)
	workload.CheckRange(p, "--rate", c.Rate, 0, workload.MaxRate)
	workload.CheckRange(p, "--capacity-steps", c.CapacityStepCount, 0, maxStepCount)
	p.CheckCondition(len(c.Builds) > 0, "give at least one --build")
	for _, build := range c.Builds {
		for _, program := range []string{"bellstore", "bellbench"} {
			_, err := exec.LookPath(getProgramPath(build, program))
			p.CheckCondition(err == nil, "--build %s needs the program %s: %v", build, program, err)
		}
	}
	for _, path := range c.WorkloadPaths {
		spec, err := workload.Load(path)
		p.CheckCondition(err == nil, "%v", err)
		p.CheckCondition(err != nil || c.CapacityStepCount == 0 || c.Rate > 0 || spec.Traffic.Concurrency == 0,
			"a capacity search on the closed-loop workload %s needs --rate", path)
	}
	return errors.Join(*p...)
}

// getProgramPath keeps the separator that filepath.Join would drop for ".", so that PATH is never searched.
func getProgramPath(build, program string) string {
	return filepath.Clean(build) + string(filepath.Separator) + program
}

// Run runs each workload on each build in turn. If ctx ends, it returns the runs so far with the error.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	report := &Report{}
	for _, path := range config.WorkloadPaths {
		rate := config.Rate
		for range config.RepeatCount {
			searches := make([]Capacity, len(config.Builds))
			for range max(1, config.CapacityStepCount) {
				for index, build := range config.Builds {
					result := config.runWorkload(ctx, path, build, cmp.Or(searches[index].chooseRate(), rate))
					if ctx.Err() != nil {
						return report, context.Cause(ctx)
					}
					report.Runs = append(report.Runs, result)
					if result.Report != nil {
						rate = cmp.Or(rate, float64(result.Report.OfferedRate))
					}
					if config.CapacityStepCount > 0 {
						searches[index].addResult(result)
					}
				}
			}
			if config.CapacityStepCount > 0 {
				report.Capacities = append(report.Capacities, searches...)
			}
		}
	}
	return report, nil
}

func (c *Config) runWorkload(ctx context.Context, path, build string, rate float64) Result {
	arguments := []string{"run", path, "--json", "--bellstore", getProgramPath(build, "bellstore"), "--rate", fmt.Sprint(rate)}
	command := exec.CommandContext(ctx, getProgramPath(build, "bellbench"), slices.Concat(arguments, c.RunArguments)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // The run removes its data and cgroups.
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	result := Result{Workload: getWorkloadName(path), Build: build}
	if json.Unmarshal(output, &result.Report) != nil || result.Report == nil || result.Report.Traffic == nil {
		result.Report, err = nil, cmp.Or(err, errors.New("no report on the traffic"))
	}
	if err != nil && (result.Report == nil || result.Report.HasPassed) {
		text := bytes.TrimSpace(errorOutput.Bytes())
		result.Error = fmt.Sprintf("%v: %s", err, text[max(0, len(text)-maxErrorTailSize):])
	}
	c.Logger.Info("finished run", "workload", result.Workload, "build", build, "passed", err == nil)
	return result
}

func getWorkloadName(path string) string {
	name := filepath.Base(path)
	return name[:len(name)-len(filepath.Ext(name))]
}
