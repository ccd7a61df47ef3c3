package mutation_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation has its own copy of StoreUploadMark, and starts with the mark, so the server's tests must find these bugs.
func TestJournalSyncFailsWithoutTheUploadMarkRule(t *testing.T) {
	mutations := map[string][]edit{
		"the upload mark needs a writable epoch":    skipCall("server/journalsync/uploadmark.go", "replication.CheckFreezeMark(pending.placement)"),
		"the epoch of a mark is that of its quorum": replaceValue("rules/readbarrier/deletequeue.go", "return «b.deletion.placement»", "b.placement"),
	}
	binary := buildBinary(t, "./internal/server/journalsync", mutations, "test", "-c", "-vet=off")
	for name := range mutations {
		t.Run(name, func(t *testing.T) {
			output, err := newMutantCommand(t, name, binary, "-test.run", "^TestUploadMarkThatMeetsAFreeze").CombinedOutput()
			require.Error(t, err, "the test passes without the rule: %s", output)
			require.Contains(t, string(output), "Expected error with \"conflict\" in chain but got nil")
		})
	}
}
