# K122: A repeated salvage counted members on backups, and saved a deleted photo

**Found by** an independent tester of the fix of K4 (a model). One salvage saw 2 restored members beside 6 current ones. After those 6 had stopped, a repeat needed no flag.

**Cause.** The salvage record called every intact journal accepted, also one that the run had not relied on.

**Fix.** The record accepts a restarted member's journal only under `--trust-restarted-members`. A quorum does not suffice, because it tolerates 4 old disks only as a whole.

**Cost.** A repeat needs the flag in more cases. A record that 9004693 stored still counts as accepted.

**Test** that fails without the fix: `TestRepeatedSalvageCountsOnlyJournalsThatWereKnownToBeCurrent`.
