# K1340: a restore from a returning site undid the deletes of the survivor

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The survivor lost a volume with its journals. `restore --from peer` exited with 0, and both sites returned 40 of 40 deleted photos.

**Cause.** The peer's tombstones replaced the lost journals, although that copy had missed a detach. It then merged from the new, empty journals.

**Fix.** Such a restore needs a peer that has merged under the current attachment, or that is itself the survivor, or else `--accept-lost-deletes`.

**Cost.** That statement, also in rare cases in which no delete was missed.

**Tests.** `lifecycle.TestRestoreFromAPeerThatHasMissedDeletesNeedsJournalsOrAStatement`, `mirrorsync.TestUnmergedPeerHasAllDeletesOnlyIfItIsTheSurvivor`.
