# K83: A partition between the leader and most servers starts repairs

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** With 18 of 20 servers cut from the leader, servers were declared down and urgent rebuilds moved their slots.

**Cause.** A server tried one random peer as its proxy in each pass, and most peers were cut off too.

**Fix.** A search asks the masters and 8 peers at once with `FindProxy`. A peer that uses a proxy names it, so one discovery spreads. A forwarded response
also updates the presumed leader; a server used to keep its proxy after a change of leader. Forwarding has a method of its own, which a proxy never forwards twice.

**Cost.** While no master leads, a server makes up to 8 small calls to peers each second, in place of one heartbeat.

**Test.** The scenario `masters-reached-by-one-server`, which cuts 15 of 16 servers from all masters. `partition_starts_repair.py` passes with no server down, in one run.
