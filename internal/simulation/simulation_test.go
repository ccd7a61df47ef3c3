package simulation_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/simulation"
)

const (
	defaultSeedCount  = 400
	directedSeedCount = 10
	printedLineCount  = 200
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "first seed of each scenario")
	seedCount      = flag.Uint64("seed-count", 0, "number of seeds of each scenario (default: a quick run)")
	isPromisesOnly = flag.Bool("promises-only", false, "ignore broken invariants")
	eventLogPath   = flag.String("event-log", "", "`file` that receives the whole event log of a failed seed")
)

// rareBranches must all run within the default number of seeds.
var rareBranches = []string{
	"delete confirmed", "delete timed out", "delete met a newer epoch",
	"read learned of a delete in its sync", "read refused without a quorum", "damaged journal caught up", "journal dropped",
	"needle refused by secondary", "needles merged", "incomplete index encoded", "local shard adopted", "job canceled",
	"seal event", "move event", "repair event", "compact event", "recover event", "rebuild job finished", "scrub job finished",
	"fence raised", "drop order refused", "deposed leader sent an order", "deposed leader stopped by the log",
	"second master group committed", "order refused by fence", "loss budget renewed",
	"server cloned", "boot superseded", "reply of an earlier boot refused", "stale log checked absence",
}

func TestMain(m *testing.M) {
	// A run keeps only a few megabytes live, so the default setting spends half of the time in the collector.
	debug.SetGCPercent(1000)
	m.Run()
}

// runSeeds returns the sum of the results. It stops at a violation, and replays that seed for its event log.
func runSeeds(t *testing.T, scenario simulation.Scenario, count uint64) simulation.Result {
	var mutex sync.Mutex
	var failedSeed uint64
	total := simulation.Result{Branches: map[string]int{}}
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			result := simulation.Run(scenario, seed, simulation.Options{IgnoresInvariants: *isPromisesOnly})
			mutex.Lock()
			defer mutex.Unlock()
			if result.Violation != nil && (total.Violation == nil || seed < failedSeed) {
				total.Violation, failedSeed = result.Violation, seed
				return result.Violation
			}
			total.EventCount, total.Duration = total.EventCount+result.EventCount, total.Duration+result.Duration
			for branch, branchCount := range result.Branches {
				total.Branches[branch] += branchCount
			}
			return nil
		})
	}
	if runs.Wait() != nil {
		printEventLog(t, scenario, failedSeed)
		t.Fatalf("seed %d: %v\nreplay: go test ./internal/simulation -run '^%s$' -first-seed %[1]d -seed-count 1 -event-log FILE", failedSeed, total.Violation, t.Name())
	}
	return total
}

func printEventLog(t *testing.T, scenario simulation.Scenario, seed uint64) {
	var eventLog bytes.Buffer
	simulation.Run(scenario, seed, simulation.Options{EventLog: &eventLog, IgnoresInvariants: *isPromisesOnly})
	if *eventLogPath != "" {
		require.NoError(t, os.WriteFile(*eventLogPath, eventLog.Bytes(), 0o644))
		return
	}
	lines := strings.SplitAfter(eventLog.String(), "\n")
	fmt.Fprint(t.Output(), strings.Join(lines[max(0, len(lines)-printedLineCount):], ""))
}

func TestDirectedScenarios(t *testing.T) {
	for _, scenario := range simulation.Directed {
		t.Run(scenario.Name, func(t *testing.T) { runSeeds(t, scenario, cmp.Or(*seedCount, directedSeedCount)) })
	}
}

func TestSwarm(t *testing.T) {
	count := cmp.Or(*seedCount, defaultSeedCount)
	total := runSeeds(t, simulation.Swarm, count)
	t.Logf("%d seeds, %d events, %s of simulated time, branches %v", count, total.EventCount, total.Duration.Round(time.Second), total.Branches)
	if count >= defaultSeedCount {
		for _, branch := range rareBranches {
			assert.Positive(t, total.Branches[branch], "branch %q never ran", branch)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		var firstLog, secondLog bytes.Buffer
		expected := simulation.Run(simulation.Swarm, seed, simulation.Options{})
		require.Equal(t, expected, simulation.Run(simulation.Swarm, seed, simulation.Options{EventLog: &firstLog}))
		require.Equal(t, expected, simulation.Run(simulation.Swarm, seed, simulation.Options{EventLog: &secondLog}))
		require.True(t, bytes.Equal(firstLog.Bytes(), secondLog.Bytes()), "event logs of seed %d differ", seed)
	}
}
