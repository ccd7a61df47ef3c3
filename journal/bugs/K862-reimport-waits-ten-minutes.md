# K862: an incomplete volume waited 10 minutes for its import

**Found by** a tester (a model) [on real processes](../site-history-check.md), before the release: `site attach --wait` did not return after a restore of 18 volumes.

**Cause.** If two comparisons with one generation of the peer both found something to import, the leader concluded that the import between them had failed, and waited 10 minutes.
But the local generation had changed through the restore, which had started before the peer sealed its copy. No import had run.

**Fix.** The delay starts with the third such comparison. Only one encode of a volume runs at a time, so only the first comparison can be overtaken.

**Cost.** One more encode of a volume with a needle that the peer cannot return.

**Tests.** `mirrorsync.TestIncompleteCopyIsImportedOnlyIfThePeerCanExtendIt`.
