# K78: A master on a full disk counts as healthy, and panics at the next election

**Found by** an independent tester of open leads, and by a review (both models).

**Symptom.** A follower stored no entry while `status` was HEALTHY. At the next election it ended with `panic: failed to save current term`.

**Cause.** Nothing recorded a failed write, and Raft panics if it cannot store its term.

**Fix.** The first failed write fails the store, as a [hung one](K75-leader-with-hung-disk.md) does. A probe allocates 16 KiB every 2 s, so an idle
master notices too. The store hides only the failure to write the term. That is safe, because it then records no vote and no entry.

A reserve file was not added: the log grows, so it would only postpone the failure. A start on a full disk still exits, with the error of the write.

**Cost.** One sync every 2 s on each master.

**Tests.** `consensus.TestIdleMasterWithAFailedDiskIsDownUntilItCanWrite`, which panicked before, and `TestTermThatCannotBeStoredCausesNoPanicAndGetsNoVote`.
`master_with_full_disk.py` passes: the follower is not ready and keeps running, and `status` exits with 3.
