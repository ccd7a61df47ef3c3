package wholecluster

import (
	"cmp"
	"flag"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

func TestSweep(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	cases := slices.Concat(listCallCases(t, runner), listDamageCases(), listMasterCases(runner.image))
	totalCount := len(cases)
	cases = slices.DeleteFunc(cases, func(tc testCase) bool { return getNameHash(&tc)%uint32(*sampleInterval) != 0 || isPending(tc.String()) })
	var runCount, firedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("ran %d of %d cases, and the fault fired in %d", runCount.Load(), totalCount, firedCount.Load())
		assert.GreaterOrEqual(t, float64(firedCount.Load()), minFiredShare*float64(runCount.Load()), "cases whose fault fired")
	})
	for _, tc := range cases {
		t.Run(tc.String(), func(t *testing.T) {
			t.Parallel()
			runCount.Add(1)
			for attempt := range uint64(maxAttemptCount) {
				if tc.Seed = *firstSeed + uint64(getNameHash(&tc)) + attempt; runner.runCase(t, tc).HasFired || t.Failed() {
					firedCount.Add(1)
					return
				}
			}
			t.Skip("the fault did not fire")
		})
	}
}

func getNameHash(tc *testCase) uint32 { return crc32.ChecksumIEEE([]byte(tc.String())) }

// listCallCases fails each call that an operation makes, and cuts the power before each that changes the disk.
func listCallCases(t *testing.T, runner *runner) (cases []testCase) {
	var bases []testCase
	for _, traced := range operations {
		if !isPending(traced.name) {
			bases = append(bases, testCase{Operation: traced.name})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(preconditions)) {
		bases = append(bases, testCase{Operation: "start", Precondition: name})
	}
	calls := make([][]tracedCall, len(bases))
	var traces sync.WaitGroup
	for index, base := range bases {
		traces.Go(func() { calls[index] = traceOperation(t, runner, base) })
	}
	traces.Wait()
	for index, tc := range bases {
		assert.NotEmpty(t, calls[index], "disk calls of %s", &tc)
		for _, target := range calls[index] {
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

func listDamageCases() (cases []testCase) {
	for _, interrupted := range operations {
		if interrupted.name == acknowledgement {
			continue
		}
		for _, applied := range listDamages(interrupted.usesSealedVolume) {
			for _, victims := range listVictimNames(interrupted, applied) {
				cases = append(cases, testCase{Operation: interrupted.name, Damage: &applied, Victims: victims})
			}
			if interrupted.name == "start" && (applied.File == logKind.name || applied.File == "") {
				cases = append(cases, testCase{Operation: interrupted.name, Damage: &applied, Victims: "first", Precondition: "on-old-replicas"})
			}
		}
	}
	return cases
}

// listVictimNames returns the largest set within the tolerance and one past it for a flipped bit, and more for other damage.
func listVictimNames(interrupted operation, applied damage) []string {
	switch {
	case applied.Kind == clone:
		return []string{"first", "second", "four"}
	case applied.Kind == flipBit && applied.File == logKind.name:
		return []string{"four", "three"}
	case applied.Kind == flipBit:
		return []string{"four", "all"}
	case interrupted.usesSealedVolume:
		return []string{"first", "four", "five", "ten", "all"}
	default:
		return []string{"first", "four", "three", "five", "ten", "all"}
	}
}

func listMasterCases(loaded *image) (cases []testCase) {
	// placementSize covers the fields of a placement up to its first member.
	const placementSize = 40
	fileNames := map[string]bool{}
	for path := range loaded.Masters[0] {
		fileNames[filepath.Base(path)] = true
	}
	for victimCount := 1; victimCount <= masterCount; victimCount++ {
		for _, preceding := range []string{"upload", "seal", "move", "repair", "compaction"} {
			for _, kind := range []damageKind{loseDirectory, rollBack} {
				cases = append(cases, testCase{Operation: preceding, MasterDamage: &masterDamage{Kind: kind, VictimCount: victimCount}})
			}
		}
	}
	for _, victimCount := range []int{1, masterCount} {
		for _, name := range slices.Sorted(maps.Keys(fileNames)) {
			for offset := range sampleCount {
				cases = append(cases, testCase{Operation: "seal", MasterDamage: &masterDamage{flipBit, victimCount, name, offset, offset % 8}})
			}
		}
		for index := range placementSize * 3 {
			cases = append(cases, testCase{Operation: "compaction", MasterDamage: &masterDamage{flipBit, victimCount, "", index / 3, index % 3}})
		}
	}
	return cases
}
