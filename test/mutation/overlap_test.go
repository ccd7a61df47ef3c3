package mutation_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation needs these rules only without an overlapping one, so unit tests must find the removal of each alone.
var (
	withoutReplicaClaim = assumeFalse("rules/readbarrier/boot.go", "placement.HasReplica(self.ID)")
	withoutBootQuery    = assumeFalse("rules/replication/recovery.go", "!r.hasConfirmedBoots")
	withoutBootQuorum   = assumeTrue("rules/readbarrier/boot.go", "q.slots.IsQuorum()")
	withoutSecondRound  = assumeTrue("rules/readbarrier/deletion.go", "found && earlier.bootID == response.BootID")
	withoutBootIDCheck  = assumeTrue("rules/readbarrier/deletion.go", "earlier.bootID == response.BootID")
)

func TestUnitTestsFailWithoutEachOverlappingRule(t *testing.T) {
	const restartTest = "TestRestartOrLossBetweenRoundsInvalidatesTheFirstConfirmation/restart"
	const queryTest = "TestBootQueryOfAReplicaWithoutASlotReachesAQuorum"
	type testedRule struct {
		edits    []edit
		testName string
	}
	for packagePath, rules := range map[string]map[string]testedRule{
		"./internal/rules/readbarrier": {
			"the members persist the boot of a replica": {withoutReplicaClaim, queryTest},
			"a boot query needs a quorum":               {withoutBootQuorum, queryTest},
			"a delete has a second round":               {withoutSecondRound, restartTest},
			"the second round checks the boot IDs":      {withoutBootIDCheck, restartTest},
		},
		"./internal/rules/replication": {"a recovery confirms the boots": {withoutBootQuery, "TestRecoveryReadsNoLogBeforeItsBootQuery"}},
	} {
		mutations := map[string][]edit{}
		for name, removed := range rules {
			mutations[name] = removed.edits
		}
		binary := buildBinary(t, packagePath, mutations, "test", "-c", "-vet=off")
		for name, removed := range rules {
			output, err := newMutantCommand(t, name, binary, "-test.run", removed.testName).CombinedOutput()
			require.Error(t, err, "the test passes without the rule %q: %s", name, output)
			require.Contains(t, string(output), "--- FAIL: "+removed.testName, name)
		}
	}
}
