package mutation_test

import "slices"

const (
	dropFilesPath  = "rules/dropcheck/files.go"
	dropQuorumPath = "rules/dropcheck/quorum.go"
	relocationPath = "rpc/protocol/relocatedcopy.go"
)

// trustingServer erases whatever an order names.
var trustingServer = replaceValue("simulation/drops.go", "verification.SelectFiles(context.Background(), s)",
	"dropcheck.Verdict{Approved: *order, LogNeedleCount: len(s.ListLogNeedles())}")

// withTrustingServer removes a rule that the server's verification would otherwise make up for.
func withTrustingServer(edits ...[]edit) []edit {
	return slices.Concat(append(edits, trustingServer)...)
}

var dropRules = []rule{
	{"a server verifies a drop order", "wrong-master", trustingServer},
	{"a drop needs a quorum of witnesses", "wrong-master", replaceValue(dropQuorumPath, "countSlots(witnesses) >= «clustermap.QuorumSize»", "1")},
	{"a witness has the placement of the order", "crossed-drop-orders", assumeFalse(dropQuorumPath, "!IsSamePlacement(evidence.Placement, v.placement)")},
	{"a surplus shard needs another copy", "wrong-master", assumeFalse(dropFilesPath, "!c.hasVerifiedCopy(c.witnesses, shard)")},
	{"a shard of another generation is compared with the index", "wrong-master", assumeTrue(dropFilesPath, "err != nil || «len(missing) == 0»")},
	{"a shard of another volume with the same ID is kept", "wrong-master", assumeFalse(dropFilesPath, "!isRelated")},
	{"an incomplete index replaces no shard with further photos", "wrong-master", assumeTrue(dropFilesPath, "!c.witnesses[0].shard.IsIncomplete")},
	{"a decodable generation is not discarded", "wrong-master", assumeTrue(dropFilesPath, "!c.isDecodable(shard.Generation)")},
	{"a relocated copy is of the same generation", "relocations-of-retained-shards", assumeTrue(relocationPath, "other.Generation == original.Generation")},
	{"a relocated copy has a higher install ID", "relocations-of-retained-shards", replaceValue(relocationPath, "other.InstallID > original.InstallID", "other.InstallID != original.InstallID")},
	{"a relocated copy is verified", "relocations-of-retained-shards", assumeTrue(relocationPath, "other.IsVerified")},
	{"a relocated copy is checked again before the erasure", "relocations-of-retained-shards", assumeFalse("rules/dropcheck/current.go", "!report.HasRelocatedCopy(shard)")},
	{"a server compares its log with the index", "delayed-log-drop", assumeFalse(dropFilesPath, "err == nil && «len(missing) > 0»")},
	{"a retired volume drops only discarded files", "retirement-without-a-record", assumeFalse(dropFilesPath, "!v.isDiscarded()")},
	{"a server accepts the discard record of a peer", "premature-retirement", assumeFalse(dropQuorumPath, "evidence.Report.Discard.ReleasesAllFiles(v.placement)")},
}
