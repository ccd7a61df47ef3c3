# K840: `status` showed a new volume as unreadable or degraded after its first upload

**How it showed.** Process tests sometimes saw UNREADABLE on a new cluster, and the harness had learned to wait it out. It was not limited to a start:
with volumes of 1 MiB under uploads, 37 of 1,901 calls of `status` printed DEGRADED and 4 UNREADABLE, on a noisy machine without a fault. `status` then exits with an error, which stops a script.

**Cause.** A new volume counted its unreported members as serving only while no report showed an upload. The servers report independently, and later if they serve reads.
So the first report of the upload mark could precede the others' first reports, and each missing report became a missing copy.

**Fix.** In the first 10 s of a writable volume, a live member or replica counts unless its report shows a hung disk, or a damaged or marked log.
An upload is acknowledged only by all 3 replicas and after a quorum has the mark, so those copies exist. `check-stop` renews the reports first, and still counts only what they show.

**Wrong guesses.** The first fix took a damaged journal for a fault, but a new journal counts as damaged until it has caught up.
The second counted only logs without needles, but a log takes needles before it reports its catch-up: 9 of 2,117 calls still printed DEGRADED.

**Limit.** A log that vanishes in those 10 s is shown only when they end.

**Not chosen.** Holding uploads until every member has reported would make the pool wait for the slowest heartbeat.

**Test.** `lifecycle.TestReportOfAFirstUploadBeforeTheOtherReportsLeavesANewVolumeHealthy`. The harness no longer waits. The same load now gives HEALTHY in 3,482 of 3,482 calls.
