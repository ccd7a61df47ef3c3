# Upload permits

**Problem.** An operator gives up a volume whose 3 replicas and 7 more members are absent. Those 10 are a quorum. If they ran again without a leader, they acknowledged
uploads that no other node knew of ([K192](bugs/K192-uploads-before-the-freeze-on-drained-servers.md)). Seal marks and deferred retirements had narrowed that over four bugs
(K100, K276, K311, K192), and K192's page proved that nothing could close it. The proof assumed that 10 members must take uploads without a master. The requirements allow a refusal.

**Rule.** Each replica needs a permit from the leader, which lasts 10 minutes from the heartbeat's send time and dies with the process. All three check it before the append and after the sync.
The leader permits a volume while it is writable and has 10 live members. It refuses to fence an unsealed volume until one replica's permit has ended, and the command repeats its request.

## When to commit

| Option | Decision |
| --- | --- |
| Commit the request, and fence after the wait | It needs a stored intent and a planner state. A quorum that returns during the wait would lose its IDs for nothing |
| Fence at once, and wait only before the retirement | Salvage would never wait. But a partitioned quorum would acknowledge uploads for 10 minutes that were unreadable from the start |
| Store nothing, and refuse until a permit has ended | Chosen. A volume without a quorum gets no permits anyway, so the wait starts with the failure, and not with the command. It is usually over before an operator has decided |

The price of the third is that an interrupted command must be repeated. It also needed a rule for a server that returns during the wait: it gets no discard record, because the operator has not seen its files.

## Ending a permit early

A salvage from a live replica should not wait 10 minutes. The first idea was to list the held permits in each heartbeat. That is unsound: a delayed or repeated heartbeat
that lists none can arrive after a later grant. Instead each set of permits has a random token, and replaces the previous set. A heartbeat that returns the leader's latest token proves that
the server holds exactly that set. `TestSomeReplicaLacksItsPermitWheneverAFenceIsAllowed` loses, delays and repeats messages, and fails if any nonzero token is accepted.

A deposed leader must not grant. So a response with permits waits for a poll of the followers. Sets are sent only on a change and every 30 s, which makes that 10 polls per second for 300 servers.

## Cost

| With 150 writable volumes and 300 servers | |
| --- | --- |
| Each request | An 8-byte token |
| A response, every 30 s | 41 bytes for a server with 2 replicas |
| The leader's time per heartbeat, which scans the pool | 2.7 to 3.5 µs on a loaded machine, so it has no index by server |

**Wrong guesses.**

- The duration was first kept in the masters' record, to spare the placement a field. Masters that lose their log then had to assume 10 minutes, whatever the flag said. It is in the placement, and zero means the maximum.
- After a start of all nodes, `status` was healthy up to a second before the replicas had permits. An upload without a permit now asks for a heartbeat, and waits 250 ms for it.
- A volume without replicas, as during an import, had no first expiry and could never have been retired.

## Upgrade

Masters come first. Servers of f728bdf return no token and check no permit, so the leader waits the full time for them, and that protects nothing: an absent one must be upgraded before it starts.
A new server under an old leader refuses uploads, and serves reads. The flag of a deferred retirement is ignored, so that volume is unreadable again. Stored seal marks still stop uploads and start a seal.

On real processes, with 3 masters and 14 servers:

| Run | Result |
| --- | --- |
| A rolling upgrade from f728bdf under uploads and reads, with a seal halfway | 995 uploads and 995 reads, none failed. The slowest upload took 147 ms |
| All masters killed | An upload succeeds |
| Then all servers restarted | Reads succeed. An upload gets 503 after the router's 8 s, and succeeds 1.1 s after the masters' start |
| A retirement deferred by f728bdf, then the upgrade | The volume is unreadable, and `list` fails. `retire` announces a wait of 9m44s, and fails when the 10 servers return. The volume is sealed with every photo |

## What remains

A permit needs a clock. The server checks the monotonic and the wall clock, because the first stops in a suspend and the second can be set back. Three replicas whose clocks both stood still,
and that resume in a partition with 7 members, can still acknowledge uploads.
The older rule covers that: a returning log stays until a salvage has read it. The simulation has only one clock, so in `permits-with-stopped-clocks` a stub on a master's address keeps the permits valid. If a discard record covers the absent servers, that scenario reports erased last copies.
A copy of a replica could also confirm the revocation for its running original ([K550](bugs/K550-copy-confirms-for-its-original.md)).

**Tests.** The scenarios `permits-*` of `wholecluster`. Without the leader's wait, the 4 that retire during valid permits fail. Without the replicas' check, the 4 others that were run fail.
Without the poll of the followers, `permits-of-a-deposed-leader` fails.
