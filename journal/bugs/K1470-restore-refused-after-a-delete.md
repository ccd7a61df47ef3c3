# K1470: `restore --all` took a cluster for occupied just after its last delete

**Found by** a run of the whole suite, in which `TestRestoreOfAClusterThatIsDestroyedUnderLoad` failed with "the cluster has photos". It passed 32 times alone.

**Cause.** The leader counts photos from heartbeats, so it can know of an upload and not yet of its delete. The start of a local cluster uploads and deletes a probe, and the refusal itself advises to delete the test uploads.
That is the likely cause of the one failure. A repeated upload of the probe, which leaves an orphan, would give the same error, and the log does not rule that out.

**Fix.** The leader repeats the check for 3 heartbeat intervals before it refuses.

**Cost.** A cluster that has photos refuses after 3 s.

**Test.** `backup.TestRestoreJustAfterTheDeleteOfATestUpload`. The window is short: it failed 1 of 11 runs without the fix, with that error, and none of 11 with it.
