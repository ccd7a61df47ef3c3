package mutation_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// diskBug is a fixed bug, the edits that bring it back, and a -test.run pattern of the whole-cluster cases that find it.
type diskBug struct {
	name, cases string
	edits       []edit
}

var diskBugs = []diskBug{
	{
		"an unreadable log counts as empty", "TestSweep/on-old-replicas/persistent-EACCES/open-writable.log-1/primary",
		assumeFalse("rules/replication/replication.go", "listing.IsMarked"),
	},
	{
		"a restart forgets the damage of a log", "TestSweep/^scrub$/flip-log-first-(id|salt)/stopped/three",
		assumeFalse("rules/replication/mark.go", "return «s.IsDamaged» ||"),
	},
	{
		// Whether the loss of a whole directory shows this bug depends on the image, which repeats of a case share.
		"a lost journal counts as empty", "TestSweep/^(upload|scrub)$/^lose-file-journal$/stopped/all",
		assumeTrue("storage/tombstone/copies.go", "len(copies) == 0 && «!expected.IsRecorded»"),
	},
	{
		"an unmounted disk counts as wiped", "TestSweep/^upload$/^unmount$/stopped/(five|ten)",
		assumeFalse("storage/datadir/mounts.go", "len(expected) > len(current)"),
	},
	{
		"a clone and its original both answer", "TestSweep/^(upload|delete)$/clone/stopped",
		slices.Concat(
			assumeFalse("rules/readbarrier/boot.go", "b.isEstablished || hasOtherDisks"),
			assumeTrue("rules/readbarrier/boot.go", "isPreviousBoot || known.Address == b.entry.Address && !b.MayLackUploadsOf(known)"),
			assumeFalse("rules/replication/recovery.go", "!r.hasConfirmedBoots"),
			// The logs of the other replicas would reveal the uploads too.
			assumeFalse("server/replica/store.go", "len(peers.ListIDs()) > 0"),
		),
	},
	{
		"a delete with a wrong checksum erases the photo", "TestScenarios/^delete-beside-a-late-replica$",
		assumeFalse("storage/tombstone/tombstone.go", "recordSize == UnknownRecordSize"),
	},
	{
		"a volume without a sync counts as healthy", "TestSweep/^upload$/^lose-file-journal$/stopped/all",
		slices.Concat(assumeFalse("rules/lifecycle/inventory.go", "return «v.getReport(holder.Server).HasDamagedJournal» })"),
			assumeFalse("rules/lifecycle/redundancy.go", "report.HasDamagedJournal"),
			assumeTrue("rules/lifecycle/redundancy.go", "r.SyncedEpoch != (clustermap.Epoch{})"), assumeTrue("rules/lifecycle/redundancy.go", "r.Replica.IsCaughtUp")),
	},
	{
		"an accepted rollback keeps the loss of the upload mark", "TestScenarios/^accepted-rollback-past-the-upload-mark$",
		skipCall("server/journalsync/rollback.go", "t.persistReceived(volume, nil, []tombstone.Tombstone{tombstone.UploadMark})"),
	},
	{
		"a forced epoch keeps the loss of the upload mark", "TestScenarios/^restore-of-logs-without-the-upload-mark$",
		assumeFalse("server/shardjob/mergejournals.go", "!e.placement.MarksBeforeUpload"),
	},
	{
		"an unreadable journal is replaced", "TestSweep/^start$/^EIO$/open-sealed.journal-1/all",
		// The second edit writes the replacement to the same directory. A random one spares half of the originals.
		slices.Concat(assumeFalse("storage/tombstone/store.go", "if «!source.isSetAside()» {"), assumeTrue("storage/tombstone/store.go", "&& «stored.readErr == nil» &&")),
	},
}

// The alternatives after the first are the assertions of the two scenarios of the upload mark.
var sweepViolationPattern = regexp.MustCompile(`violation: .*|found: "not_found"|the status must not wait for the seal`)

func TestSweepFindsEachDiskBug(t *testing.T) {
	mutations := map[string][]edit{}
	for _, bug := range diskBugs {
		mutations[bug.name] = bug.edits
	}
	binary := buildBinary(t, "./test/wholecluster", mutations, "test", "-c", "-vet=off")
	for _, bug := range diskBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			output, err := newMutantCommand(t, bug.name, binary, "-test.run", bug.cases, "-test.parallel", "1", "-test.failfast",
				"-sample-interval", "1", "-repeat-count", "3", "-recovery-timeout", "20s").CombinedOutput()
			require.Error(t, err, "the sweep passes with the bug: %s", output)
			require.Regexp(t, sweepViolationPattern, string(output))
			t.Logf("%s", sweepViolationPattern.Find(output))
		})
	}
}
