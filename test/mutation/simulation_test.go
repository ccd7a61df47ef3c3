package mutation_test

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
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
	// The timed rules would hide the absence of the others, which must hold without a clock.
	const baseline = "no timed rules"
	rules, mutations := slices.Concat(promiseRules, invariantRules), map[string][]edit{baseline: withoutTimedRules}
	for _, removed := range rules {
		require.NotContains(t, mutations, removed.name)
		if mutations[removed.name] = removed.edits; !slices.Contains(olderEpochLivenessRules, removed.name) {
			mutations[removed.name] = slices.Concat(withoutTimedRules, removed.edits)
		}
	}
	binary := buildBinary(t, "./internal/simulation", mutations, "test", "-c", "-vet=off")
	output, err := newMutantCommand(t, baseline, binary).CombinedOutput()
	require.NoError(t, err, "the simulation fails without the timed rules: %s", output)

	for index, removed := range rules {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			pattern := "^TestSwarm$"
			if removed.scenario != "" {
				pattern = "^TestDirectedScenarios$/^" + removed.scenario + "$"
			}
			output, err := newMutantCommand(t, removed.name, binary, "-test.run", pattern, "-test.cpu", "1",
				"-seed-count", *seedCount, fmt.Sprintf("-promises-only=%t", index < len(promiseRules))).CombinedOutput()
			require.Error(t, err, "the simulation passes without the rule: %s", output)
			require.Regexp(t, violationPattern, string(output))
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}
