# K37: check-stop counted truncated shards, and those on a hung disk

**Found by** an independent tester who followed up leads (a model). Reads failed after SAFE.

**Cause.** A server reported a shard as intact until a read or a scrub failed on it. Its periodic checks were answered from the page cache.

**Fix.** Every 2 s, `server/filecheck` checks the size of each shard and log, and reads from each device. After 10 s without a result, the directory's files
count for no health, tolerance or drop. They are not rebuilt until the directory fails, so that a slow disk starts no mass repair.
`check-stop` has every server run that check at once, read headers from the device, and sync each volume. A server that fails or is late counts as stopped.
A volume whose scrub keeps failing is degraded, and its scrub stays due across leaders.

**Limits.** `check-stop` reads headers for 1 s per directory, so a full disk gets a random sample. It reads no photos.
A server of 9004693 lacks the new method, and counts by its reports, because a rolling upgrade depends on `check-stop`.

**Cost.** One device read per directory and one `fstat` per file, every 2 s. `check-stop` can take 5 s instead of 4.

**Tests.** `wholecluster.TestScenarios/check-stop-with-a-truncated-shard` and `check-stop-with-a-hung-device`, which fail on 9004693.
`lifecycle.TestShardCountsOnlyOnAServingMember` and `TestUnfinishedScrubDegradesItsVolumeUntilItIsRepeated`.

**Reran** `check_stop_counts_unreadable_shards.py` with the hang (UNSAFE), with `--truncate` (repaired before the check, and no read failed) and its control. All pass.
