# K1012: a lost mirror counted as mirrored

**Found by** an independent tester of the two sites (a model).

**Symptom.** A sealed mirror lost 5 shards. The other site was HEALTHY with no lag, `site attach --wait` exited with 0, and so did `restore --from peer --all --wait`, after 0 volumes.

**Cause.** The comparison never read whether the local copy was readable. The restore took only volumes that awaited their first import.

**Fix.** [Every volume has a covered time or counts against the claim](../mirror-claims.md). `restore --from peer --all` restores each unreadable volume, fails for one without a source, and with `--wait` also waits as the attach does.

**Cost.** Short DEGRADED periods, which that page lists.

**Tests.** `sites.TestLostMirrorCountsAgainstBothSitesUntilItIsRestored`, and those of `mirrorsync/status_test.go`.
