package mutation_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	withoutContactCheck = assumeTrue("rules/readbarrier/contact.go", "l.peer.contactEndTime > instant")
	// withoutTimedRules stands for clocks that stop at the worst moment. The read quorum alone must then tolerate one duplicate.
	withoutTimedRules = slices.Concat(withoutContactCheck, assumeFalse("rules/readbarrier/contact.go", "m.boot.previousVersion != 0"))
)

// The simulation runs one duplicate at a time, so the tests of package readbarrier must find these bugs.
func TestDuplicatesReturnADeletedPhotoWithoutEachTimedRule(t *testing.T) {
	mutations := map[string][]edit{
		"a read quorum needs contact":           withoutContactCheck,
		"a contact needs an equal address book": assumeFalse("rules/readbarrier/contact.go", "addressDigest != m.boot.addressBook.GetAddressDigest()"),
		"a takeover outlasts the contacts":      replaceValue("rules/readbarrier/contact.go", "v.takeoverEndTime = now + «takeoverDelay»", "takeoverDelay/4"),
		"only all holders end a takeover early": assumeFalse("rules/readbarrier/contact.go", "!l.peer.knowsBoot"),
	}
	binary := buildBinary(t, "./internal/rules/readbarrier", mutations, "test", "-c", "-vet=off")
	for name := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := newMutantCommand(t, name, binary, "-test.run", "^TestDuplicatesInAPartition", "-duplicate-seed-count", "300").CombinedOutput()
			require.Error(t, err, "the test passes without the rule: %s", output)
			require.Contains(t, string(output), "returned delete")
		})
	}
}
