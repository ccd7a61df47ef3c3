# K122: A repeated salvage counted members on backups, and saved a deleted photo

**Found by** an independent tester of the fix of K4 (a model). One salvage saw 2 restored members beside 6 current ones. After those 6 had stopped, a repeat needed no flag.

**Cause.** The salvage record called every intact journal accepted, also one that the run had not relied on.

**Fix.** The record accepts a restarted member's journal only under `--trust-restarted-members`. A quorum does not suffice, because it tolerates 4 old disks only as a whole.

**Cost.** A repeat needs the flag in more cases. [K187](K187-salvage-trusts-old-records.md) covers the records of 9004693.

**Test** that fails without the fix: `TestRepeatedSalvageCountsOnlyJournalsThatWereKnownToBeCurrent`.

The same tester found that the simulation passed the flag in nearly every salvage, also after erasing a disk. That false statement returned a delete with seed 9100000 of `salvage-with-lost-journals`.
Every salvage that must finish now runs without the flag, and the planted bug for a recreated journal again counts only members without a shard.

The tester's script now passes.
