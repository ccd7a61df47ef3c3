# K453: A new client with an empty server among its endpoints cannot read during a recovery

**Found by** a tester of f728bdf (a model), on real processes.

**Symptom.** All masters start on empty directories, and one empty server reaches them before the old ones. `get` with the masters and that server as endpoints fails or is slow.

**Cause.** The masters chose a provisional cluster ID and gave it to the empty server. [K392](K392-provisional-id-fails-reads.md) hid that ID in the masters' replies, but not in the server's.

**Fix.** No ID is provisional: see [configured-cluster-id.md](../configured-cluster-id.md).

**Tests.** `wholecluster.TestScenarios/masters-one-address-after-an-empty-server`. The finder's script, with `master recover --force` added to its set-up, had 0 failures in 4 reads, each under 0.1 s.
