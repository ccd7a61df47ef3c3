# K294: One foreign server merges a new cluster into a running one

**Closed** by [the configured cluster ID](../configured-cluster-id.md), which deleted the rules below. `masters-foreign-servers-without-their-peers` was the expected failure. It now requires two clusters, each with its own leader and only its own servers.

**Found by** an independent tester of the masters (a model). 9004693 has it. The fix of [K292](K292-foreign-server-blocks-new-cluster.md) cut the outage that it needs from over 15 s to 3 s.

**Symptom.** A server of cluster A had the masters of a new cluster B in `--masters`, and called them while A had no leader. B's leader took A's cluster ID, and gave it to
B's 14 servers. A then had 28 servers. Stopping B made 19 of 100 new photos of A unreadable.

**Cause.** A leader without volumes took one heartbeat for proof of a recovery, both when it chose its ID and when it gave up a provisional one.

**Fix.** Both now call `checkRecovery`. Masters on an address of the server's master set pass as before. Any others ask the servers of its address book, and need heartbeats
from at least 2 of them, and from more than answer without calling. Servers that are down or wiped do not count against a recovery.
While a refused server calls, the leader chooses no new ID, because that server may be the first of a recovery.

Counting the servers without a cluster would not do. They may be wiped ones, and B's servers may start after its masters.

**Cost.** A recovery on entirely new addresses needs those addresses on most running servers, and on at least 2. A sole surviving server needs a master on an old address.
A new cluster does not form until the foreign server has its own leader again, or is stopped.

**Still open.** If at least 2 servers call B's masters and fewer of A's other servers answer those, B still takes A's ID. The masters then see exactly what they see in a recovery
from that many servers, which must succeed. For a cluster without a master set, 1 server suffices.

**Tests.** `masters-foreign-servers-without-their-peers` is the expected failure. The 4 other scenarios `masters-foreign-server*` fail without the fix. `masters-new-addresses-with-two-old-servers` requires a recovery from 2 servers beside 14 empty ones.
A script on real processes passes with outages of 5 and 30 s. With 15 of 20 servers wiped, real masters recovered from 1 server on their addresses in 3 s, and from 2 on new ones in 24 s.
