# K77: One server that cannot join blocks every later leader

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** A new server lost its directory before it had stored the cluster ID. The next leader never answered `status`, repaired or created a volume.

**Cause.** A leader waits until each server is live or down. Heartbeats without an inventory renewed the timeout, so this server was neither.

**Fix.** Only the first heartbeat that the leader cannot apply renews the timeout, whatever keeps the server from sending its inventory.
It is then `down`, with a reason that names the inventory, and live as soon as that arrives.

**Cost.** None measured.

**Test.** `registry.TestServerThatSendsNoInventoryIsNotAwaitedForEver`. `unjoined_server_blocks_leader.py` passes, with 14 repairs and 376 of 376 uploads.
