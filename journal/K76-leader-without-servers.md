# K76: A leader that no server reaches keeps leading

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** The leader lost its links to all servers, but not to the other masters. 0 of 16 servers were live, and uploads failed once the pool was full.

**Cause.** Only a server could forward a heartbeat, and nothing made a leader step down.

**Fix.** Followers are proxies too. Every 5 s the leader counts the servers that used each master, and transfers the leadership to one with a higher count than its own.
Stepping down for a lack of heartbeats was rejected: it would rotate the leadership for as long as the servers are really down.

**Cost.** Forwarding has new methods, so it needs the new program on the server, its proxy and the leader.

**Tests.** The scenarios `masters-leader-without-servers` and `masters-without-running-servers` of `wholecluster.TestScenarios`; the second also passed before.
`leader_without_servers.py` passes, with another leader, 16 live servers and 377 of 377 uploads.
