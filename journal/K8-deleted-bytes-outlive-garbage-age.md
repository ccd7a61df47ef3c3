# K8: deleted bytes outlived --max-garbage-age

**Found by** the project's reviews (models), by reading.

**Cause.** Garbage is the journals' deleted bytes less those that the encoder applied. If only the encoder had an unacknowledged tombstone and was lost, that many bytes of later deletes
were not counted. Separately, a log was dropped only after a job had read it, which no job can on an `unreachable` server.

**Fix.** Journals that all hold fewer bytes than the encoder applied start the garbage timer, and a started timer always ends in an encode.
The leader orders the drop of an unreachable server's log once the index is complete. That server compares the log with the index itself, as every server does before a drop.

**Limits.** A delete of exactly the lost size, in the seconds before the leader sees the encoder as down, still escapes until the next delete.
`TestDeleteOfTheSizeOfAnUnnoticedLostTombstoneIsCompacted` is its expected failure. A fix needs a digest of the applied tombstones in the shards, and was not tried.
A log on an unreachable server stays if it holds a needle that is neither indexed nor deleted, or if the index is incomplete: it may be the last copy.

**Cost.** At most one further compaction for each such loss.

**Tests.** `lifecycle.TestLostTombstoneHidesNoLaterDelete`, and `TestUnreachableLogDoesNotBlockTheChecksOfOthers`, which had required that the log stays. Both fail without the fix. Neither case was run on real processes.
