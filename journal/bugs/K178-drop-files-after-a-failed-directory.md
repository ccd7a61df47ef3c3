# K178: acknowledge --drop-files erased shards that a failed disk could have completed

**Found by** an independent tester of the storage path (a model). One block was corrupt in 4 shards, and the directory of a fifth had left service after I/O errors.
The command succeeded. After the disk was remounted, 4 photos got 503 for good.

**Cause.** The fix of K6 covered only the I/O errors of a file. A server forgets the shards of a failed directory, and its reply that it lacks one counted as proof.
A server whose last directory fails loses its slot, and was not asked at all.

**Fix.** The leader fails the command while any running server has a directory out of service, if the volume has shards of another generation. The rule covers every server,
because no report says which ones have had a shard. For a directory that fails after the job is planned, the server's reply now counts as an I/O error.
Logs need no such rule: an intact copy of a needle does not depend on the corrupt ones.

**Cost.** A failed disk on an unrelated server blocks the command too, until it is replaced or its server runs without it. The error names it. `acknowledge` without the flag still works.

**Tests.** `wholecluster.TestScenarios/acknowledge-with-an-unwritable-server` fails without the leader's rule, and `shardjob.TestOmittedNeedlesAreKeptWhileASourceHasAFailedDirectory` without the server's.
`acknowledge-with-a-failed-directory` is the tester's case. With the tester's script, the command fails and every photo returns.
