# Cluster and boot identity

## Problem

Four faults had one cause: a node trusted an address or its own disk to say who it was.

| Fault | How we knew |
| --- | --- |
| Another cluster's server on one endpoint acknowledged a new client's uploads | `TestSafetyNewClientUploadsOnlyToItsCluster` |
| A copy of a disk that started while its original was down gave lasting 404s and returned deleted photos | `TestSafetyClonedServerGivesNoWrongAnswer` |
| SIGTERM canceled the check for a running original, which then passed | A backup copy joined a live cluster |
| A server that routed a read sent its own, possibly frozen, time | From reading. A test then showed that the owner never saw the caller's time |

## Clusters

Nodes no longer learn or change an ID: see [configured-cluster-id.md](configured-cluster-id.md).

| Option | Result |
| --- | --- |
| A check in each handler | The state before. Three handlers had one, and Raft had none |
| A handshake on each connection | Rejected. It costs a round trip, and a connection that is older than the ID needs a second rule |
| The ID in every frame header | Built: 8 bytes and no round trip. A Raft stream has no frames, so it repeats the check for each transfer |

We first meant to refuse every mismatch. But masters on empty disks may choose a new ID before the old servers report,
and must then yield. So the heartbeat's handler compares the IDs itself.

A client has no ID of its own. Requiring a majority of its endpoints would have ended "one that answers is enough",
so it takes the most common answer and fails on a tie. It binds itself only when a node lists a volume, because an empty
cluster may still change its ID.

## Boots

Two processes with one ID break two arguments. A quick delete assumes that 14 confirmations cover all leases. A caught-up
log assumes that every later upload passes through it. A delete that waits for the leases needs nothing new: the second
process is one more old disk.

| Option | Result |
| --- | --- |
| The masters choose the boot | Rejected. Reads and deletes work without them |
| A new boot waits until the old one's grants have expired | Rejected. It adds 2 s to every restart |
| A claim in each volume's journal, written like a delete | Rejected. It inherits the quorum rules, but costs 14 synced writes per volume and start |
| Absence needs a second replica | Rejected. One caught-up log could no longer complete an index |
| The version of the address book entry orders the boots | Built. Gossip, routes, heartbeats and the `peers` file already carry it, so no format changes |

Wrong guesses on the way, each of which is now a mutation in `test/mutation/boots_test.go`:

- **The order alone protects deletes.** It does not. The earlier boot can confirm to a coordinator that has not heard of
  the later one, which holds a lease. The members therefore name the boots that they gave grants to. That needs no order.
- **Peers can remember the newest boot in memory.** After a restart of all of them, the earlier boot gets a lease and proves a
  false absence. A replica now waits until 10 members have persisted its version. Grants do not wait, so reads start as early as before.
- **It is enough that the new boot tells the other replicas.** They may restart on old disks, and then replicate to the
  earlier boot. A recovery and an encode therefore read the versions from a quorum.

The first form of the check on grants also refused a quick delete if a poller had not confirmed. Two existing mutations
then survived, because it covered for the rule that all holders confirm. We narrowed it, so that each rule is tested alone. The wide
form suggests that a delete need not wait for a member that has been down for 2 s; that is untested.

The simulation has a fault that runs a process beside a copy of any earlier disk, on the same or another address, with separate
partitions. 6,000 random seeds had 3,362 such starts, 16,126 refused replies and 669 absence checks by a stale log, and no violation.
Six directed scenarios catch the 11 mutations.

### Limits

- A superseded boot needs a restart, also if its successor has stopped. Two processes that cannot reach each other would otherwise take turns.
- A stopped boot can supersede its successor. That needs a clock that went back, an old disk, and 9 peers that never heard of
  the stopped one. No boot was superseded without a copy in the 6,000 seeds.
- A salvage has no quorum to ask, and lists the processes that the leader knows.
- Deletes take 2 s until the grants to a restarted member's previous process have expired.

## The time of a routed read

The gateway sent its own time, on the argument that it is another machine than the owner. One pause of a host stops both
clocks, and the gateway even discarded the correct time in `Bellstore-Time`. It now sends the later of its caller's time and its own,
or no time if the caller sent none.

Every HTTP read without that header therefore waits for a sync of 9 polls, which concurrent reads of a volume share. Before, only
the reads that reached the owner did. We have not measured the cost. Asking one other server for its time would be cheaper,
but fails when three clocks stop.
