# K140: check-stop allowed the stop of the only log with photos that the index lacked

**Found by** an independent tester of the fixes to the storage path (a model). The disk was replaced after SAFE, and all 38 photos were lost. 9004693 has the bug too.

**Cause.** For a sealed volume, `check-stop` counted only shards and journals, even if the index was incomplete.

**Fix.** With an incomplete index, a stop is unsafe if the server has a log with needles, an unreadable log, or a retained or irreplaceable shard, unless a complete log remains.
After `acknowledge` only logs that await their encode count (K174), because the other files may stay for good and would block every rolling restart.

**Cost.** Those servers are UNSAFE until the files are encoded or the loss is acknowledged.

**Test.** `lifecycle.TestStopOfTheLastCopyOfOmittedPhotosIsUnsafe` fails without the rule.

**Reran** `check_stop_ignores_last_log.py`: UNSAFE, and 31 of 31 photos were read.
