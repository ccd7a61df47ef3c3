# K130: Replaced masters that return empty evict the live masters

**Found by** an independent tester of the fix of [K80](K80-second-raft-group.md) (a model). That fix introduced the eviction; 9004693 has two leaders instead.

**Symptom.** After a failover, the live masters logged `this master is replaced`, and a completed drain was lost.

**Cause.** A master without a cluster ID ignored every set, so the empty ones elected a leader. It accepted the servers' heartbeats during the
failover, and issued a set, because the live masters had no leader at that moment.

**Fix.** An empty master learns the newest set from masters and servers too. If that names other masters, it refuses heartbeats, and neither votes nor
leads, until it is added or the set has shown no leader for 15 s. A master that is outside the set and sees its leader stores that, and never takes over on that
directory, even if it starts first after a power loss. Issuing a set [needs most servers](K131-minority-evicts-the-live-masters.md).

**Cost.** A recovery on other addresses takes 15 s longer. Two optional keys in `raft.db`.

**Tests.** The scenarios `masters-two-replaced-return-empty` and `masters-all-replaced-return-empty`. Both fail without the fix. `empty_old_masters_win_a_failover.py` passes with `--all`, and with `--restart-third --second-failover`.
