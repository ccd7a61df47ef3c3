# K142: a repeated compact succeeded while a server kept the deleted bytes

**Found by** an independent tester of the fixes to jobs and deletes (a model). One old shard could not be unlinked. The first `compact --wait` failed, and the second succeeded. The fix of K73 caused it.

**Cause.** Once a drop was overdue, a compaction without garbage ended its operation with no check of the obsolete files.

**Fix.** It waits for them like any other compaction. **Cost.** The command fails after 30 s.

**Test.** `lifecycle.TestCompactOperationWithoutGarbageWaitsForAnOldShard` failed before.

**Reran** `repeated_compact_hides_deleted_bytes.py`: both commands fail and name the server.
