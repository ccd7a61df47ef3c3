# K221: the drop after the compaction of a large volume failed reads, and never ended

**Found by** an independent tester of real volume sizes (a model), who saw a server reach 1.4 GB. Reproduced on 16 servers that share 3 cores: after the
compaction of a million photos, `compact --wait` failed, 4,447 of 7,873 reads failed, and servers reached 981 MiB.

**Cause.** Each of 14 servers sent its whole index to one witness in one call, and the witness listed its whole index and copied its journal for each.
The call timed out after 3 s, and went to the next witness while the first kept working. The leader's repetitions of the order each started another verification.

**Fix.** A call has at most 32,768 needles or tombstones, and the witness reads only the index pages of their keys. A server verifies one order per volume at a time, and
holds about 2 million needles for all. A verification continues after the leader's call has timed out, so one that is slow still ends. Its verdict is checked
against the current placement as before. The same run compacts in 14 s, fails no read, and peaks at 341 MiB.

**Cost.** A verification on a hung disk can delay the server's other drops by a minute. A witness of an earlier version lists its index once per page.

**Tests.** `filedrop.TestCallsToAWitnessDoNotGrowWithTheVolume`, `TestVerificationsAreBoundedPerVolumeAndByTheirNeedles` and `shard.TestListNeedleIDsBetweenReadsOnlyThePagesOfItsKeys`.
