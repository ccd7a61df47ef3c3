# Host names (K448, K452)

Two testers' scripts (by models) showed that the transport treated a name as if it were an IP address.

| Bug | Trigger | Result on f728bdf |
| --- | --- | --- |
| K452 | 16 servers restart on each other's IP addresses, and DNS is stale for 5 s | 30 of 48 reads still failed after 303 s. A connection that got `wrong_server` returned to the pool, so the name was never resolved again |
| K448 | DNS fails while no address changes | Each probe dials anew, so `status` reported every server as unusable, although no request failed |

Both are one fault: nothing owned the mapping from a name to its addresses. `transport.hostCache` now does.

- A dial starts a lookup, at most one per second and name. With an earlier result, it waits for that lookup for at most 100 ms. A failed lookup keeps the earlier result.
- A lookup outlasts its dial. The resolver waits 5 s for a silent first name server, which equals the dial's timeout, so a restarted server could never resolve its masters.
- A reply that another node would give (`wrong_server`, `not_leader`, `unavailable`) starts a lookup too. The pool discards a connection whose IP address the name no longer has.

## Options

| Option | Why not |
| --- | --- |
| Close the connection after `wrong_server` | It fixes the script, but not a master's name, whose calls name no server. Closing after every `not_leader` costs each server a handshake per attempt in an election |
| Resolve every name periodically | 300 servers with 300 names each send 3,000 queries per second at a period of 30 s, and the outage would still last 30 s |
| Close open sockets when their address leaves the record | A name that returns a rotating subset of its addresses would lose calls in flight |
| Use the cached result without waiting | After a real change, the first dial goes to a dead address and hangs |

An outdated address is safe for calls, because each frame names its cluster and its server. Reading the code for that claim showed an exception: a Raft stream named neither,
and Raft does not check whom it reaches. A candidate whose peer's name resolved to itself could count its own vote twice. That was not reproduced. `OpenStream` now names the expected master.

## Results

One run each, on 3 shared cores, with 16 servers.

| Fault | Result |
| --- | --- |
| Exchanged addresses | Healthy 15 s after the DNS update; 0 of 48 reads and 0 of 16 uploads failed |
| SERVFAIL for 60 s | 0 of 2,122 reads failed, and no server was unusable |
| Both name servers silent for 60 s | 0 of 2,081 reads failed, the slowest took 0.09 s, and no server was unusable |

The tests are in `transport/hostcache_test.go`.
