# K425: Frequent scrubs kept a stalled operation from failing

**Found by** an independent tester of the fix of [K418](K418-omitted-photo-is-never-encoded.md) (a model), on real processes. With `--scrub-interval 20s` and a permanent I/O error in the last log, `acknowledge --drop-files --wait` still waited after 300 s.

**Cause.** Any change of a volume's record restarted the 30 s for which an operation may be unable to act, and each scrub commits its end. A repeated check of the logs restarted it too.

**Fix.** Neither counts as progress. This costs nothing.

**Test.** `lifecycle.TestPeriodicScrubsDoNotRenewTheTimeoutOfAStalledOperation` failed before. On real processes, the command fails with its reason.
