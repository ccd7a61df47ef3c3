# K76: A leader that no server reaches keeps leading

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** The leader lost its links to all servers, but not to the other masters. 0 of 16 servers were live, and uploads failed once the pool was full.

**Cause.** Only a server could forward a heartbeat, and nothing made a leader step down.

**Fix.** Followers are proxies too. Every 5 s the leader counts the servers that used each master, and transfers the leadership to one with a higher count than its own.
Stepping down for a lack of heartbeats was rejected: it would rotate the leadership for as long as the servers are really down.

**Cost.** Forwarding has new methods, so it needs the new program on the server, its proxy and the leader.

**Tests.** The scenarios `masters-leader-without-servers` and `masters-without-running-servers` of `wholecluster.TestScenarios`; the second also passed before.
`leader_without_servers.py` passes, with another leader, 16 live servers and 377 of 377 uploads.

**The only proxy is cut from the leader.** The bug remained if the servers reached just one follower, and that had no link to the leader in one direction or both.
Such a follower now passes the heartbeats once to a master that has a leader. The leader counts that master as the proxy, so it never transfers the leadership to one that it cannot reach.
That adds one optional field to a forwarded heartbeat. The scenario `masters-only-proxy-without-leader` fails without it, and so does `only_proxy_without_leader.py`.
