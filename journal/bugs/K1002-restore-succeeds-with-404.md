# K1002: the restore of a volume succeeded, and its covered photos gave 404

**Found by** an independent tester of the backup (a model), on real processes.

5 servers were lost, and 9 started on disks that were older than a writable volume. `restore` exited with 0, and all 50 covered photos gave 404.

**Cause.** The forced epoch counted rolled-back journals as witnesses of the missing upload mark. The three new, empty logs then caught up, and were sealed into a complete, empty index, into which a restore imports nothing.
The logs also ignored the placement's `MarksBeforeUpload`, and read the mark after a catch-up, which can precede the merge of the old journals.

**Fix.** Only current witnesses keep `MarksBeforeUpload`. Without it, the merge of the journals stores the mark. A log's recovery and a seal read the mark from their own journal, after a full sync.
The two fields with which the listings of logs reported it are gone. The tester's case now restores 48 of 48 photos.

**Cost.** An empty volume is incomplete after a restore from fewer than 6 members that have run since the loss.

**Test.** `wholecluster.TestScenarios/restore-of-logs-without-the-upload-mark`.
