# K705: a delete is lost if all its journals are rolled back, although each server detects that

**Trigger.** At least 10 members of a volume, among them every holder of a tombstone, start on old log devices, and all 14 members run. The deleted photo is served, and `status` does not mention it.
That is far beyond the 4 old disks of the assumptions. Since [K700](K700-rollback-of-one-directory.md) the servers detect it, so the answer should be an error.

**Cause.** [K591](K591-rolled-back-journals-return-a-delete.md) lets a merge of all 14 journals always suffice, because no further journal could add a tombstone.

**Open.** The tombstone no longer exists, so the only safe answer is 503 for every photo of the volume. That needs 5 journals without a rollback in `selectIntactSlots`,
and a command by which an operator accepts the loss of the deletes. Without that command, a restore of all servers from a backup would stay unreadable, and could not be salvaged.

**Test.** `wholecluster.TestScenarios/rollback-of-the-disks-with-all-journals` is expected to fail.
