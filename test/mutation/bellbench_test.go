package mutation_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

// plantedBug breaks one promise under the workload testdata/NAME.json.
type plantedBug struct {
	name             string
	edits            []edit
	selectViolations func(*history.Verdict) history.Violations
}

var plantedBugs = []plantedBug{
	{
		"no-lease-check",
		assumeFalse("server/photoservice/barrier.go", "!r.hasPassedBarrier"),
		func(verdict *history.Verdict) history.Violations { return verdict.ReturnedDeletes },
	},
	{
		// The workload uses HTTP, because the Go client in bellbench would verify the content itself.
		"no-content-check",
		assumeFalse("storage/needle/needle.go", "checksum.Compute(content) != id.Checksum"),
		func(verdict *history.Verdict) history.Violations { return verdict.WrongReads },
	},
	{
		// The logs are dropped once 10 shards exist, and the other 4 are never written.
		"replica-dropped-early",
		slices.Concat(
			replaceValue("rules/lifecycle/seal.go", "p.canStoreShard(server)", "p.canStoreShard(server) && slot < clustermap.DataShardCount"),
			assumeFalse("rules/lifecycle/repair.go", "p.restoreShards()"), earlyReplicaRemoval, earlyLogDrop),
		func(verdict *history.Verdict) history.Violations { return verdict.LostUploads },
	},
}

func runWorkload(t *testing.T, bellbench, bellstore, name, mutationName string) (verdict *history.Verdict, exitErr error) {
	command := newMutantCommand(t, mutationName, bellbench,
		"run", filepath.Join("testdata", name+".json"), "--bellstore", bellstore, "--dir", t.TempDir(), "--json")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, exitErr := command.Output()
	t.Logf("%s", &stderr)
	var report struct{ Promises *history.Verdict }
	require.NoError(t, json.Unmarshal(stdout, &report))
	return report.Promises, exitErr
}

func TestBellbenchReportsPlantedBugs(t *testing.T) {
	mutations := map[string][]edit{}
	for _, bug := range plantedBugs {
		mutations[bug.name] = bug.edits
	}
	bellbench, bellstore := buildBinary(t, "./cmd/bellbench", nil, "build"), buildBinary(t, "./cmd/bellstore", mutations, "build")
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			_, exitErr := runWorkload(t, bellbench, bellstore, bug.name, "")
			require.NoError(t, exitErr, "the program must pass the workload with no active mutation")
			verdict, exitErr := runWorkload(t, bellbench, bellstore, bug.name, bug.name)
			require.Error(t, exitErr)
			require.Positive(t, bug.selectViolations(verdict).Count, "verdict: %+v", verdict)
		})
	}
}
