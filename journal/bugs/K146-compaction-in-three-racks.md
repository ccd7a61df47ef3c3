# K146: in three racks, a member that refused shards blocked compactions despite a spare server

**Found by** an independent tester of the fixes to jobs and deletes (a model). With 15 servers, 4 volumes were uncompacted after 150 s. A remainder of K70.

**Cause.** The member's slot could not move into a rack that had 4 shards, and with three racks each has 4 or 5.

**Fix.** A move may also swap the shard counts of two racks, which leaves the tolerance unchanged. A first version allowed any rack with fewer shards.
An existing test refused it, because a second rack could then become a single point of failure. **Cost.** None.

**Test.** `lifecycle.TestCompactionMovesASlotOnlyToARackWithFewerShards` failed before.

**Reran** `lasting_shard_faults.py` with 15 and with 18 servers in 3 racks: no volume is unfinished.
