# K295: The masters of a new cluster evict those of a running one

**Found by** an independent tester of the masters (a model). The fix of [K291](K291-lost-master-blocks-new-set.md) introduced it.

**Symptom.** As in [K294](K294-foreign-server-merges-clusters.md), with 2 of A's 3 masters down for 32 s. In 3 of 4 runs, B's masters replaced all of A's for good.

**Cause.** B's leader had A's cluster ID, and A's other servers reached it through the foreign one. A group on unused addresses counts as a recovery, so A's answering master did not stop it.

**Fix.** That of K294. The leader refuses the foreign server's heartbeats, so it gets neither the ID nor a proxy for the other servers.

**Cost.** That of K294.

**Tests.** The scenario `masters-foreign-servers-before-new-servers` fails without the fix. A script on real processes passes with an outage of 32 s.
