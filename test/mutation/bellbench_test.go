package mutation_test

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/history"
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
		replaceText("photoservice/read.go", "s.members.AcquireLease(ctx, request.ID.Volume, request.SenderTime)", "error(nil)"),
		func(verdict *history.Verdict) history.Violations { return verdict.ReturnedDeletes },
	},
	{
		// The workload uses HTTP, because the Go client in bellbench would verify the content itself.
		"no-content-check",
		assumeFalse("needle/needle.go", "checksum.Compute(content) != id.Checksum"),
		func(verdict *history.Verdict) history.Violations { return verdict.WrongReads },
	},
	{
		// The logs are dropped once 10 shards exist, and the other 4 are never written.
		"replica-dropped-early",
		slices.Concat(
			replaceText("lifecycle/seal.go", "if p.canStoreShard(server) {", "if p.canStoreShard(server) && slot < clustermap.DataShardCount {"),
			assumeFalse("lifecycle/repair.go", "p.restoreShards()"), earlyLogDrop),
		func(verdict *history.Verdict) history.Violations { return verdict.LostUploads },
	},
}

func runWorkload(t *testing.T, bellbench, bellstore, name string) (verdict *history.Verdict, exitErr error) {
	command := exec.CommandContext(t.Context(), bellbench,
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
	bellbench, unmodified := buildBinary(t, "./cmd/bellbench", nil, "build"), buildBinary(t, "./cmd/bellstore", nil, "build")
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			_, exitErr := runWorkload(t, bellbench, unmodified, bug.name)
			require.NoError(t, exitErr, "the unmodified program must pass the workload")
			verdict, exitErr := runWorkload(t, bellbench, buildBinary(t, "./cmd/bellstore", bug.edits, "build"), bug.name)
			require.Error(t, exitErr)
			require.Positive(t, bug.selectViolations(verdict).Count, "verdict: %+v", verdict)
		})
	}
}
