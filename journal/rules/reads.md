# Rules of reads and overload

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Read path

### Steps

1. **Direct read.** Ask the owner of the photo's shard, then its move target, then any replica. That needs only 7 members for its barrier.
2. **Correction.** A server that lacks the photo replies with its own route. That costs one round trip.
3. **Coordinator.** Ask a member. The order is a hash of the needle key, so that readers share a cache, but a faster member moves up,
   and one that has just failed a read moves to the end.
   The first one declines if it is reconstructing another photo, and any redirects if it knows another source.
   Otherwise it answers from its cache, its own copy, a reconstruction or a replica's log.
4. **Search.** While no attempt is in flight, or fewer than 10 members respond, ask other servers for the route.
   If most are silent, get the server list from the bootstrap addresses. That is all that a client ever asks a master for.
   While no server answers, that is repeated every 500 ms, with a hedge budget of its own.
5. **Local reconstruction.** If a member fails its barrier, the router decodes the photo itself.
   This needs the `shards` scope, and never follows an overload reply.

A read is retried for 2 s from its arrival, its first new route or its latest byte. It fails at most 0.9 s later, as unavailable or overloaded.
Unless the reader's least delay exceeds 100 ms, a move ends it within 2 s, and its first route of all does not move its expiry.
Only a photo of over 3 MiB gets more time for its reconstruction, 10 s per MiB.
Credentials count as invalid once 5 servers have refused them, because one server may have a fast clock or an old key file.
A read of a volume that no server knows fails as unavailable after one search.
Only a tombstone, a complete index or a caught-up log gives "not found".

Members that are silent to the router may still reach each other. So while fewer than 10 respond, a read still asks one coordinator,
and then those that have not just failed such a read.

A record that fails verification is a failed attempt. The router reports it to the server, which checks its file and requests repair.

### The route cache

No entry expires by time.

| Event | Effect |
| --- | --- |
| A reply has a higher epoch or address version | It replaces the entry |
| A server replies "moved", or a search answers for a route that failed | The placement that the request was based on is replaced, whatever its epoch |
| Another server answers on an address, or the address is silent | The next report of that server's address is accepted, whatever its version |
| A node of another cluster answers a search, or refuses the credentials | The search continues without it |
| Misses have cost as much as the whole map | The reader fetches the map, and from then on its changes |

Within one read, the sources of every route are tried, even those that the cache rejects. A server's router keeps its cache on top of the
server's map, and never writes to that map.

### Searches

A client that has not fetched the map sends one lookup for each miss. Every other missing or failed route joins the next *batch* of its process,
which shares one search. Unknown volumes have their own batches, so invented IDs do not delay the recovery of failed routes.

| Batch | Ends when |
| --- | --- |
| Unknown volumes, on a server | The leader has answered. That is one lookup in a cluster of any size |
| The same without a leader or in a client, and failed routes | Each route is found, or all servers have been asked. Only its members may know a new volume |

A batch starts at once, unless the previous one has left a route unfound. It then waits for a fraction of a second, or up to one second after a search of hundreds of servers.
That bounds the lookups of a process at any request rate.

### The peer table

Each process has one entry per address, which every call updates.

| Question | Answer |
| --- | --- |
| Is it silent? | Yes if a connection failed, or if no byte arrived on any connection while a probe was open. Any reply clears that. A slow request alone never does it |
| When would it deliver a photo? | Its average reply delay plus the size at its average rate, behind the calls in flight. The delay includes both kernels' queues and the link |

A peer is probed while an attempt on it is idle, and for as long as it is silent. Servers fail and return together, so a second idle peer has all members probed,
and a returning one the silent peers that a caller has asked about in the last second. Without callers the probes back off.
A returning peer coordinates no read for 450 ms, so that those have time to [work through their requests](../bugs/K1400-reconstructions-after-a-stall.md).
Replies also name the servers that have left a poll unanswered, so a reader usually finds a silent server before it needs it.

### Windows

A *destination* is a peer and a class of calls: direct reads and ranges, coordinated reads, or calls that are expected to take long.
Its *window* limits the reads of a process. Polls, probes and lookups pass it.

| Rule | Reason |
| --- | --- |
| The calls in flight times their queueing delay stay under a limit of 1 s | The excess waits in the reader, where it delays no poll, and costs the server nothing if it expires. Distance does not count |
| The read with the earliest deadline starts next. If the queue cannot drain within the limit, the newest does | A burst is absorbed, and a backlog delays no later read |
| A call is refused 0.5 s before its deadline, at twice the limit, or as the oldest of over 1,024 | Memory is bounded, and an overload ends with its load |
| While a process has had over 1,024 reads open for 1 s, or has over 8,192, one that would wait for a window is refused at once | A waiting read costs CPU. A refusal costs almost none |
| The limit falls, to 100 ms at least, while callers abandon over 1 read in 16 | Clients that time out and ask another server get a reply or a refusal first |

The backlog of an outage gets only idle capacity.

### The attempt planner

One planner serves reads (1 of n), reconstructions (10 of 14), searches, uploads and deletes. An attempt is *late* when it lags 4 times
as long as its alternative would take, by measured delays. While the whole cluster is slow, so are the alternatives, and nothing is late.
A transfer that makes progress lags by half of the time that it has to go, and after about a second by its age.
A read's transfer is never late while the reader's own link limits it, which shows in at least 5 peers that are about as slow. The read then cancels its other attempts.

| The attempt | The next one |
| --- | --- |
| Reached a silent or wrong server, or got one of the first 5 errors | Starts at once |
| Got a further error | Starts after a growing delay |
| Is late | Starts as a *hedge* if the budget has its bytes. It says how soon it must finish, and a coordinator refuses it unless its sources are that fast |
| Has stalled for about a quarter of the 2 s | Starts whatever the estimates and the budget say, except for a delete. A read keeps as many timely attempts in flight as have stalled |

The *budget* of a process is a tenth of its useful bytes. A hedge that wins is refunded.
A slow owner is bypassed like a dead one while 10 members are well. One read at a time still asks it, beside a coordinator, and so finds out when it has recovered.

A reconstruction costs 10 reads, so these rules depend on the load of the volume's members:

| Most members | Hedges of a read | The owner is bypassed |
| --- | --- | --- |
| Queue for over 100 ms | After two stalls at the peer, from the budget and without a refund | If it refuses reads, or takes over 1 s |
| Queue, and over 4 refuse reads or queue for half of the window's limit | The same | Only after its refusal, from the budget |

### Popular photos

A server reports a photo as popular if it gets most of the server's reads, or if the server has just cached it. A reader also takes a photo
for popular when two replies for it are late within 2 s. It then chooses among
the owner and the coordinators by their estimates, weighted by their order. Each coordinator makes a copy at its first read,
so a photo gets as many copies as its reads need. The reader arranges the coordinators in a binary tree, and each [copies the photo from its parent](../bugs/K993-popular-photo-reconstruction-burst.md).
It reconstructs the photo if that fails, takes 0.9 s, or keeps 5 reads waiting. Every copy is served after a barrier and a journal check.

Overload describes the queues and the memory limit, and pacing the share of jobs.

### Reconstruction

The decoder reads the photo's range from exactly 10 shards: its own, then those with the lowest estimates. It requests about 1 MiB at a time, plus what the
round trip keeps in flight. It works in stripes, so
its memory does not grow tenfold with the photo. If fewer than 10 sources are usable, it fails before any transfer.

Where the ranges would occupy the decoder's link for long, three members each add three ranges, and the decoder adds their sums.
Servers fail together, so such a *tree* uses only sources that have replied well after the owner last did.
A tree that fails or stalls is replaced by one flat reconstruction, which can replace single sources. The rest of that photo then uses no tree.

Sources send unverified bytes. Only if the decoded photo fails verification are the ranges requested again with their block
checksums checked, which excludes and reports the damaged shards. A tombstone on any source ends the read as "not found".

A coordinator sends no poll for its own decode. The ranges are its read barrier if 7 of their sources, in distinct slots, are members that have
caught up and report one epoch. A sum in a tree lists the epochs of its sources. With fewer such *witnesses*, the coordinator polls after the decode.

Concurrent reads share one decode, which is then cached (`--reconstruction-cache-size`). A read that joins a decode or hits the cache polls for itself,
because those ranges are older than it. If its polls fail, it decodes the photo again.

A reader that decodes a photo itself needs 10 witnesses, because it cannot tell a superseded process from the current one.
It does not try while most servers are slow.

A coordinator's last sources are servers that have a shard but no slot, which they announce to the members every few seconds.

### Uploads and deletes

An upload goes to the primary of a writable volume with no silent replica, and prefers replicas that have not failed lately.
A server prefers the volumes of which it is the primary. After a failure, the upload is retried on another volume, and after a second overload only from the budget.
A batch of deletes goes to the direct sources of its volume's first shard, then to the other members.
It is hedged like a read, but always from the budget, which a large batch exceeds.

An upload is not hedged: the router moves on when a replica is silent. A refused probe does not end it, because a server that
shuts down finishes its requests. Keep-alives detect a lost connection.

### Connections

| Event | Effect |
| --- | --- |
| The peer's kernel acknowledges nothing on a pooled connection for about half a second, as after a firewall has lost its state | The call is repeated on a new connection. If that connects promptly, and no older connection has completed a call meanwhile, the rest of the pool is closed. A client on another system than Linux waits for its keep-alives |
| An RPC connection with a round trip of at most 5 ms loses packets | Its first timeouts do not double. From Linux 6.15 they also start at 20 ms, and not at 200 ms |
| A dial fails, or takes longer than the distance explains | Ordinary calls dial that address one at a time |
| A silent peer has accepted a connection, and not finished its handshake | Probes share that limit, so a paused server resumes with a short backlog |
| A read finds no idle connection, and its peer was silent in the last 2 s, or the last dial has queued, or the first one still runs | It uses the multiplexer. A record of over 2 MiB is refused there, and requested again on a pooled connection |
| The caller of a dial to a silent peer gives up before the connection is established | The dial ends |

## Overload and memory

### Classes

Each class has its own slots and queue, so a full class does not delay another. A request that holds a slot waits only for
classes further down the table, on any server. Requests therefore cannot deadlock.

| Class | Requests | Slots | Longest queue delay |
| --- | --- | --- | --- |
| Routed upload | Those of a Go client or of the HTTP API | Adaptive; fixed in a client | 1.5 s |
| Routed delete, routed lookup | HTTP deletes and placement lookups | Fixed | 1.5 s |
| Read, upload | Calls that a server receives | None. The disk queues them | 0.5 s |
| Delete | Calls that a server receives | Fixed | 0.5 s |
| Reconstruction | Records that a coordinator gets from other servers | Adaptive | 0.5 s |
| Append, lookup | Local disk calls that cannot be canceled | Fixed | 0.5 s |
| Peer | Sync, replication, ranges, probes and the operator's commands | None | Never shed |

- **Queue delay** includes a call's time in the server's socket, which is where it waits while the CPUs are saturated.
- **Deadlines.** A call carries its caller's deadline, or gets 30 s. A read also carries a *start deadline*, the end of its 2 s, after which every queue drops it.
- **Adaptive slots.** Their number rises while requests wait and most finish within 100 ms, and falls while most take longer.
- **Shedding.** A queue absorbs any burst that drains within its delay limit. Once a request has exceeded that limit or many their callers' timeouts, the
  queue accepts a delay of only about 100 ms and refuses the excess on arrival, until it has refused nothing for a second.
- **Optional reads**, such as early hedges, go first. They are refused after 100 ms in the socket, and never wait for a slot.

### Memory

Photo buffers share a limit of 512 MiB, or 8 times `--max-photo-size` if that is more. An eighth of it is guaranteed to each
of HTTP responses, RPC replies, uploads, reconstructions and transfers from other nodes. They and the background jobs share
the rest, and one job can always run. An upload is charged for at most twice the bytes that have arrived, not for its declared length.
One buffer of each use may exceed its eighth and the limit, so photos that were stored under a higher `--max-photo-size` stay readable.
A larger photo must leave more memory free, so large photos cannot lock out ordinary ones. A process reconstructs photos
of over 2 MiB one stripe at a time, in turns, and a server makes those stripes smaller while it or its peers are busy.
They never take the eighth of the other reconstructions, but one can always run.

A request that finds no memory waits for up to 1.5 s. Meanwhile the server aborts client transfers that have fallen half a
second behind 1 MiB/s, the slowest first, and only as many as are needed. An aborted download ends with a short body. An aborted
HTTP upload gets 503 and stores nothing. Without a lack of memory, slow clients meet only the ordinary limits.

The server sets the Go memory limit to 1.5 times that limit plus `--reconstruction-cache-size`, which keeps it under 1 GiB with
default flags. The Go limit rises if tombstones and indexes need more, and `GOMEMLIMIT` overrides it. In the kernel,
a client that stops reading holds about 512 KiB.

In a cgroup with a memory limit, a server or a gateway shrinks the buffers and the cache so that the Go limit is at most three quarters of it.
It does not start if the largest photo then no longer fits, which for a server with default flags is below 374 MiB. Leave room for its tombstones and indexes.
