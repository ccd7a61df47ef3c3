package wholecluster

import (
	"cmp"
	"flag"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const (
	// traceCount is the number of runs that must all make a call before the sweep fails it.
	traceCount = 3
	// maxOrdinal bounds the repetitions of a call that are swept. Later ones are further rounds of a loop.
	maxOrdinal = 3
	// maxAttemptCount bounds the runs of a case whose fault does not fire, because goroutines ran in another order.
	maxAttemptCount = 3
	minFiredShare   = 0.95
)

var sampleInterval = flag.Uint("sample-interval", 40, "run one in this many cases of the sweep; 1 runs all")

// regressionCases have found bugs, and are in every sample.
var regressionCases = []string{
	"acknowledge/flip-shard-magic/stopped/ten",
	"delete/unmount/live/four",
	"salvage/flip-shard-record-size/live/all",
	"start/clone/live/four",
	"upload/lose-file-journal/stopped/all",
}

func TestSweep(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	var totalCount, runCount, firedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("ran %d of %d cases, and the fault fired in %d", runCount.Load(), totalCount.Load(), firedCount.Load())
		assert.GreaterOrEqual(t, float64(firedCount.Load()), minFiredShare*float64(runCount.Load()), "cases whose fault fired")
	})
	for _, base := range listBaseCases() {
		t.Run(base.String(), func(t *testing.T) {
			t.Parallel()
			for _, tc := range slices.Concat(listCallCases(t, runner, base), listDamageCases(base), listMasterCases(base, runner.image)) {
				if totalCount.Add(1); getNameHash(&tc)%getSampleInterval(base) != 0 && !slices.Contains(regressionCases, tc.String()) {
					continue
				}
				t.Run(strings.TrimPrefix(tc.String(), base.String()+"/"), func(t *testing.T) {
					t.Parallel()
					runCount.Add(1)
					runUntilFired(t, runner, tc)
					firedCount.Add(1)
				})
			}
		})
	}
}

// getSampleInterval thins out the samples of diskOperations, whose many calls would double the duration of the sweep.
func getSampleInterval(base testCase) uint32 {
	if *sampleInterval > 1 && isDiskOperation(base.Operation) {
		return 3 * uint32(*sampleInterval)
	}
	return uint32(*sampleInterval)
}

// runUntilFired skips the test if the fault never fires. It does not repeat a run that fails.
func runUntilFired(t *testing.T, runner *runner, tc testCase) {
	for attempt := range uint64(maxAttemptCount) {
		if tc.Seed = *firstSeed + uint64(getNameHash(&tc)) + attempt; runner.runCase(t, tc).HasFired || t.Failed() {
			return
		}
	}
	t.Skip("the fault did not fire")
}

func getNameHash(tc *testCase) uint32 { return crc32.ChecksumIEEE([]byte(tc.String())) }

// listBaseCases returns the cases without a fault.
func listBaseCases() (bases []testCase) {
	for _, listed := range operations {
		bases = append(bases, testCase{Operation: listed.name})
	}
	for _, name := range slices.Sorted(maps.Keys(preconditions)) {
		bases = append(bases, testCase{Operation: "start", Precondition: name})
	}
	return bases
}

// listCallCases fails each call that an operation makes, and cuts the power before each that changes the disk.
func listCallCases(t *testing.T, runner *runner, tc testCase) (cases []testCase) {
	calls := traceOperation(t, runner, tc)
	assert.NotEmpty(t, calls, "disk calls of %s", &tc)
	for _, target := range calls {
		// A precondition changes only the files of the writable volume, and matters only if the primary fails too.
		isAffected := strings.HasPrefix(target.File, "writable") || target.File == string(datadir.Replicas)
		if tc.Precondition != "" && (!isAffected || target.Role != "primary" && target.Role != anyRole) {
			continue
		}
		for _, fault := range listCallFaults(target) {
			tc.CallFault = &fault
			cases = append(cases, tc)
		}
	}
	return cases
}

// traceOperation returns the calls that every trace has, for each role and for anyRole.
func traceOperation(t *testing.T, runner *runner, base testCase) (calls []tracedCall) {
	counts := map[tracedCall]int{}
	for seed := range uint64(traceCount) {
		base.Seed = seed
		for _, traced := range runner.runCase(t, base).Calls {
			counts[traced]++
		}
	}
	for traced, count := range counts {
		if count == traceCount && traced.Ordinal <= maxOrdinal && errnosByOperation[traced.Operation] != nil {
			calls = append(calls, traced, tracedCall{anyRole, traced.call})
		}
	}
	slices.SortFunc(calls, func(a, b tracedCall) int {
		return cmp.Or(cmp.Compare(a.String(), b.String()), cmp.Compare(a.Role, b.Role))
	})
	return slices.Compact(calls)
}

func listCallFaults(target tracedCall) (faults []callFault) {
	if slices.Contains(mutatingOperations, target.Operation) {
		faults = append(faults, callFault{Call: target.call, Role: target.Role})
	}
	for _, errno := range errnosByOperation[target.Operation] {
		faults = append(faults, callFault{Call: target.call, Role: target.Role, Errno: errno})
		if target.Ordinal == 1 {
			faults = append(faults, callFault{Call: target.call, Role: target.Role, Errno: errno, IsPersistent: true})
		}
	}
	return faults
}

// listDamages returns each damage to the files that a volume has in its state.
func listDamages(isSealed bool) (damages []damage) {
	for _, isLive := range []bool{false, true} {
		for _, kind := range []damageKind{loseDirectory, unmount, clone} {
			damages = append(damages, damage{Kind: kind, IsLive: isLive})
		}
		for _, file := range fileKinds {
			if file.name == logKind.name && isSealed || file.name == shardKind.name && !isSealed {
				continue
			}
			damages = append(damages, damage{Kind: loseFile, File: file.name, IsLive: isLive})
			for _, flipped := range file.regions {
				damages = append(damages, damage{flipBit, file.name, flipped.name, isLive})
			}
			if file.subdirectory != "" {
				damages = append(damages, damage{Kind: loseDirectory, File: file.name, IsLive: isLive}, damage{Kind: unmount, File: file.name, IsLive: isLive})
			}
		}
	}
	damages = append(damages, damage{Kind: rollBack}, damage{Kind: rollBack, File: journalKind.name}, damage{truncateFile, journalKind.name, "last-payload", false})
	if isSealed {
		return append(damages, damage{truncateFile, shardKind.name, "index", false}, damage{truncateFile, shardKind.name, "index", true})
	}
	return append(damages, damage{Kind: rollBack, File: logKind.name}, damage{truncateFile, logKind.name, "first-content", false})
}

func listDamageCases(tc testCase) (cases []testCase) {
	for _, applied := range listDamages(findOperation(tc.Operation).usesSealedVolume) {
		for _, tc.Victims = range listVictimNames(tc, applied) {
			tc.Damage = &applied
			cases = append(cases, tc)
		}
	}
	return cases
}

// listVictimNames returns the largest set within the tolerance and one past it for a flipped bit, and more for other damage.
func listVictimNames(tc testCase, applied damage) []string {
	switch {
	case tc.Precondition != "" && (applied.File == logKind.name || applied.File == ""):
		return []string{"first"}
	case tc.Operation == acknowledgement && applied.File == shardKind.name && (applied.Kind == flipBit || applied.Kind == truncateFile):
		return []string{"ten"}
	case tc.Precondition != "" || tc.Operation == acknowledgement:
		return nil
	case applied.Kind == flipBit && isDiskOperation(tc.Operation):
		return nil
	case applied.Kind == clone:
		return []string{"first", "second", "four"}
	case applied.File == logKind.name && applied.Kind == flipBit:
		return []string{"four", "three"}
	case applied.File == logKind.name:
		return []string{"first", "four", "three"}
	case applied.Kind == flipBit && findFileKind(applied.File).subdirectory == "" && tc.Operation != "start" && tc.Operation != "seal":
		return nil // A state file belongs to no operation.
	case applied.Kind == flipBit:
		return []string{"four", "all"}
	case findOperation(tc.Operation).usesSealedVolume:
		return []string{"first", "four", "five", "ten", "all"}
	default:
		return []string{"first", "four", "three", "five", "ten", "all"}
	}
}

// listMasterCases flips bits after two of the operations, because the masters' files have one format after all.
func listMasterCases(tc testCase, loaded *image) (cases []testCase) {
	// placementSize covers the fields of a placement up to its first members.
	const placementSize, bitCount = 40, 3
	addCase := func(added masterDamage) {
		tc.MasterDamage = &added
		cases = append(cases, tc)
	}
	for victimCount := 1; victimCount <= masterCount && !isDiskOperation(tc.Operation); victimCount++ {
		addCase(masterDamage{Kind: loseDirectory, VictimCount: victimCount})
		addCase(masterDamage{Kind: rollBack, VictimCount: victimCount})
	}
	for _, victimCount := range []int{1, masterCount} {
		switch tc.Operation {
		case "seal":
			for _, path := range slices.Sorted(maps.Keys(loaded.Masters[0])) {
				for offset := range sampleCount {
					addCase(masterDamage{flipBit, victimCount, filepath.Base(path), offset, offset % 8})
				}
			}
		case "compaction":
			for index := range placementSize * bitCount {
				addCase(masterDamage{flipBit, victimCount, "", index / bitCount, index % bitCount})
			}
		}
	}
	return cases
}
