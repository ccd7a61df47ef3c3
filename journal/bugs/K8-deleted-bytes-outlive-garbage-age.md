# K8: deleted bytes outlived --max-garbage-age

**Found by** the project's reviews (models), by reading.

**Cause.** Garbage is the journals' deleted bytes less those that the encoder applied. If only the encoder had an unacknowledged tombstone and was lost, that many bytes of later deletes
were not counted. Separately, a log was dropped only after a job had read it, which no job can on an `unreachable` server.

**Fix.** Journals that all hold fewer bytes than the encoder applied start the garbage timer, and a started timer always ends in an encode.
If a journal holds exactly as many, each holder of a parity shard compares its tombstones with the index (`server/photocount`), and reports a deleted needle, which starts the timer too.
A digest of the applied tombstones was not built: existing shards have none, and one in the masters' log would be lost with it.

The leader orders the drop of an unreachable server's log once the index is complete. That server compares the log with the index itself, as every server does before a drop.

Since [K255](K255-encoder-applies-an-unreplicated-tombstone.md), an encoder applies only tombstones that a quorum has, so the timer and the comparison are needed only for generations that earlier releases encoded.

**Limit.** A log on an unreachable server stays if it holds a needle that is neither indexed nor deleted, or if the index is incomplete. It may be the last copy of an acknowledged photo, so dropping it would risk a loss.

**Cost.** At most one further compaction for each such loss. After a start or a compaction, 4 members read the index of a compacted volume once, using at most a twentieth of the time.
Heartbeats have two more optional fields.

**Tests** that fail without the fix: `lifecycle.TestLostTombstoneHidesNoLaterDelete`, `TestDeleteOfTheSizeOfAnUnnoticedLostTombstoneIsCompacted`, `TestUnreachableLogDoesNotBlockTheChecksOfOthers`, and `faults.TestDeleteOfTheSizeOfALostTombstoneIsErased`.

On real processes, the tombstone was removed from the stopped servers' journals, and an equal size was deleted before the master returned. With `--max-garbage-age 5s`, the bytes were still there after 46 s, and are now gone after 8 s.
The case of the unreachable log was not run on real processes.
