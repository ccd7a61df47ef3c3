# K131: Replaced masters in a partition with one server evict the live masters

**Closed** by [the configured cluster ID](../configured-cluster-id.md), which deleted the rules below. `masters-all-replaced-return-in-outage` was the expected failure. It now requires that no replaced master leads in 50 s, and that the events survive.

**Found by** an independent tester of the fix of [K80](K80-second-raft-group.md) (a model). That fix introduced the eviction.

**Symptom.** After the partition, the masters with 15 of 16 servers stopped for good in favor of a stale log, or two leaders remained.

**Cause.** One server's report was enough to issue a set. A leader that got heartbeats asked no server about another leader.

**Fix.** A group that does not descend from the newest set issues one only while more than half of the servers that hold slots send their heartbeats to it.
A server leaves no leader that answers, so masters whose leader keeps half of those servers cannot be evicted. Nor can masters of which one answers,
unless the operator has restarted a master of their set with the new group's `--peers`, or the group has [only unused addresses](K291-lost-master-blocks-new-set.md). Until then the group keeps asking, and stops at the first sign of the other leader.
A change through Raft raises the version by 1, so a stale group cannot pass a takeover that way.

The count is of slot holders, because an address book also names servers that are gone. Leading needs no majority, so a cluster that has lost half of its servers can still be salvaged.

**Still open.** Old masters take over if they have never seen their successors lead, and all of those are unreachable for 15 s, also for most servers. No node can tell that from the documented recovery.
The former addresses of K291 do not help, because a restore of backups on their old addresses has the same directories, flags and replies, and must succeed.
No fix was built: it would need a recovery that the operator declares. The scenario `masters-all-replaced-return-in-outage` shows the eviction as an expected failure under the ID K131, and requires that every photo survives it.

**Cost.** A cluster has no set before its first volume. Until recovered masters have issued a set, they yield to a returning majority of the lost ones.

**Tests.** The scenario `masters-all-replaced-in-a-minority`, on old and on empty directories. `masters-lost-return-during-recovery` covers the exception.
The first fails without the fix. `replaced_set_deposes_live_set.py` and the five scripts of K79 to K81 pass.
