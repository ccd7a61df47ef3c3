# K151: One server of another cluster blocks the recovery of empty masters

**Found by** an independent tester of the core (a model). The fix of [K130](K130-empty-masters-evict-the-live-ones.md) introduced it; 9004693 passes.

**Symptom.** A server of a running cluster had the addresses of another cluster's empty masters in `--masters`, and called them before their own servers did.
They logged `this master is replaced` and never led, also after that server was stopped and they were restarted.

**Cause.** A master without a cluster ID stored the cluster of the first set that it heard of, and ignored all others. Only a committed ID reset that, which needs a leader.

**Fix.** Such a master uses the sets of the cluster of which the most servers have sent it a heartbeat. It also polls that cluster's servers, and gives their addresses to a
caller without an ID. Both used the largest address book, which one foreign server can supply; that now applies only before the first heartbeat.
Whether a master has seen its successor is stored by cluster, so a foreign server cannot clear it either.

**Cost.** One optional key in `raft.db`.

**Tests.** The scenario `masters-recovery-with-foreign-server` fails without the fix. `consensus.TestSeenSuccessorIsKeptByCluster` covers the stored flag.
`foreign_server_blocks_recovery.py` passes with 1 and with 3 masters.
