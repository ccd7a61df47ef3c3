# K418: A photo that a seal omitted after a temporary read error was never encoded

**Found by** an independent tester of the storage path (a model), on real processes. Two replicas died, and one sector of the third log gave an I/O error only during the seal.

**How it showed.** The photo read again, but only from that log, while `status` gave a tolerance of 4. The loss of that server lost it. `acknowledge --drop-files`, which `status` recommended, made it unreadable.

**Cause.** A leader never encoded the same logs twice, and its periodic check only counted the omitted needles.

**Fix.** The check reads them, and a readable one starts another encode. It also runs after a scrub of that log, and before `--drop-files`.
A sample of 16, the first version, missed the readable one beside 200 corrupt needles. The check that follows an encode starts no further one, so two executors that disagree cannot loop.

**Limit.** Until the next check, at most 5 minutes after the error has ended, the leader still counts the photo as undecodable. `check-stop` is UNSAFE meanwhile.

**Cost.** Each check reads the omitted needles until one is intact. An executor of an earlier release reads none.

**Tests** that failed before: `lifecycle.TestLogIsEncodedAgainOnceAnOmittedNeedleIsReadable`, `TestCheckThatFollowsAnEncodeStartsNoFurtherOne` and `shardjob.TestCheckReportsAnOmittedNeedleThatALogCanSupply`.
On real processes, the photo is readable after `--drop-files`, and after a scrub and the loss of that log.

**After a plain `acknowledge`,** `check-stop` trusted the last check, and so said SAFE for that log for up to 5 minutes after the error had ended. It now makes the check due,
waits up to 5 s for it, and says UNSAFE while it is pending. The result serves further calls for 30 s, or a check slower than one call could never give SAFE.
Counting every kept log was rejected: it may stay for good, and its server could never be upgraded. See `lifecycle.TestStopOfAnAcknowledgedLogWaitsForANewCheck`.
