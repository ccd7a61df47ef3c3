package mutation_test

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seedCount        = flag.String("seed-count", "3000", "number of seeds within which the simulation must fail")
	violationPattern = regexp.MustCompile(`seed \d+: violation: .*`)
)

// rule is a rule of the protocol, and the edits that remove it.
type rule struct {
	name string
	// scenario names the directed scenario that needs the rule. If it is empty, random faults do.
	scenario string
	edits    []edit
}

func TestSimulationFailsWithoutEachRule(t *testing.T) {
	for _, removed := range rules {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			pattern := "^TestSwarm$"
			if removed.scenario != "" {
				pattern = "^TestDirectedScenarios$/^" + removed.scenario + "$"
			}
			binary := buildBinary(t, "./internal/simulation", removed.edits, "test", "-c", "-vet=off")
			output, err := exec.CommandContext(t.Context(), binary, "-test.run", pattern, "-test.cpu", "1", "-seed-count", *seedCount).CombinedOutput()
			require.Error(t, err, "the simulation passes without the rule: %s", output)
			require.Regexp(t, violationPattern, string(output))
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}
