// Package simulation runs the decision code of one volume's servers and masters under seeded faults,
// on a virtual clock, network and disks. It runs one goroutine at a time, so a seed replays exactly.
//
// The decisions come from packages readbarrier, lifecycle, registry, replication, reconstruct and tombstone.
// This package replaces the runtime around them, and checks the promises (journal/simulation.md).
package simulation

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	volumeID clustermap.VolumeID = 1
	// hostCount leaves spare servers for moves and repairs.
	hostCount = clustermap.ShardCount + 6

	warmUpUploadCount = 12
	recoveryTimeout   = 5 * time.Minute
)

// Check names what the simulation checks.
type Check string

// The checks. The first three run after every event. All but the last are promises.
const (
	ReturnedDelete  Check = "returned delete"
	FalseNotFound   Check = "false not found"
	LostUpload      Check = "lost upload"
	NoRecovery      Check = "no recovery"
	BrokenInvariant Check = "broken invariant"
)

// Violation is the first failed check of a run.
type Violation struct {
	Check   Check
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("violation: %s at %s: %s", v.Check, v.Time, v.Message)
}

// Options configures a run.
type Options struct {
	// EventLog may be nil.
	EventLog io.Writer
	// IgnoresInvariants continues past a broken invariant, to show whether a promise breaks too.
	IgnoresInvariants bool
}

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Branches counts how often each notable branch ran.
	Branches   map[string]int
	EventCount uint64
	Duration   time.Duration
}

type simulation struct {
	eventLoop
	// eventLog is nil unless the caller asked for one.
	eventLog          io.Writer
	result            Result
	ignoresInvariants bool

	// driver runs the scenario, the clients and the faults. It never fails.
	driver  *process
	network network
	hosts   [hostCount]*host
	// twin is nil unless two processes run with one ID. If twinSharesAddress is set, a call reaches either.
	twin              *host
	twinSharesAddress bool
	masters           masterGroup
	history           history
	writes            writeHistory
	budget            lossBudget
	// areFaultsStopped is set by stopFaults.
	areFaultsStopped bool
	// onBranch, if set, is called for each branch that runs. subject may be nil.
	onBranch func(branch string, subject *host)
}

// Run creates a volume, runs scenario, stops the faults and waits for recovery.
func Run(scenario Scenario, seed uint64, options Options) Result {
	s := &simulation{eventLog: options.EventLog, ignoresInvariants: options.IgnoresInvariants, result: Result{Branches: map[string]int{}}}
	s.random = rand.New(rand.NewPCG(seed, 0))
	s.writes = writeHistory{epochSlots: map[clustermap.Epoch]uint16{}, generationShards: map[clustermap.Generation]uint16{}}
	s.history.nextKey = uploadMarkKey + 1
	s.driver = s.newProcess(&machine{clockRate: 1})
	s.driver.startTask(func() {
		s.startCluster()
		scenario.run(s)
		s.stopFaults()
		s.waitForRecovery()
		s.isFinished = true
	})
	s.runEvents()
	s.result.EventCount, s.result.Duration = s.eventCount, s.now
	return s.result
}

func (s *simulation) startCluster() {
	for index := range s.hosts {
		s.hosts[index] = &host{machine: s.newMachine(index), id: clustermap.ServerID(index + 1), advertisedAddress: strconv.Itoa(index), snapshots: []disk{{}}}
		s.startServer(s.hosts[index])
	}
	s.startMasters()
	s.driver.startTask(s.renewLossBudget)
	s.requireWithin(recoveryTimeout, s.findMissingRedundancy)
	for range warmUpUploadCount {
		s.startUpload()
	}
	s.driver.sleep(50 * time.Millisecond)
}

func (s *simulation) logEvent(format string, arguments ...any) {
	if s.eventLog != nil {
		fmt.Fprintf(s.eventLog, "%11.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// markBranch records that a notable branch ran. subject is nil for a branch of the masters.
func (s *simulation) markBranch(branch string, subject *host) {
	s.result.Branches[branch]++
	if s.eventLog != nil {
		s.logEvent("%s: %s", subject, branch)
	}
	if s.onBranch != nil {
		if subject != nil {
			subject = s.hosts[getAddress(subject.id)] // Faults apply to the host of a twin.
		}
		s.onBranch(branch, subject)
	}
}

func (s *simulation) reportViolation(check Check, format string, arguments ...any) {
	if !s.isFinished {
		s.result.Violation, s.isFinished = &Violation{check, s.now, fmt.Sprintf(format, arguments...)}, true
		s.logEvent("%s", s.result.Violation)
	}
}

func (s *simulation) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration is uniform on a logarithmic scale, so that short and long faults are equally common.
func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.random.Float64()))
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func drawID[T ~uint64](s *simulation) T { return T(s.random.Uint64N(math.MaxUint64) + 1) }
