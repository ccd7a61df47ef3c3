# One calculation of the failure tolerance

## The problem

Independent testers (models) got five wrong answers on f728bdf: [K444](bugs/K444-rack-outage-leaves-volumes-on-three-racks.md), [K445](bugs/K445-full-disks-block-moves-between-racks.md),
[K446](bugs/K446-tolerance-ignores-cut-links.md), [K447](bugs/K447-mtu-black-hole.md) and [K451](bugs/K451-unknown-size-shown-as-zero.md). The tolerance was a count of copies, with three
variants for `status`, `check-stop` and omitted photos. The verdict was written twice, in Go and in JavaScript. The leader knew nothing of a pair of servers.

## The calculation

`rules/tolerance` takes a volume's live servers, each with its rack, its copies and its cut links, and returns the tolerance and whether one rack is critical.
It takes the read quorum from `clustermap.ReadQuorumSize`, and the number of intact journals from the quorum of deletes. It answers for reads.

| Rule for "readable" | Tolerance with racks 0-1 and 2-3 cut apart | Verdict |
| --- | --- | --- |
| Count the copies | 4 for a sealed volume | Wrong: 2 failures stop every read |
| One member reaches a quorum and 10 shards | 1 | Exact for a reader that reaches every member. A reader beside the cut may not find that member in time, and the leader can issue no epoch |
| 10 members with shards reach a quorum | 0 | The rule of `check-stop`. It misses members whose quorum holds too few shards |
| **The last two together** | 0 | Chosen. If only the second holds, the volume is `degraded`, not `unreadable` |

The price is caution: one cut link lowers a sealed volume's tolerance from 4 to 3, although the 8 other members would serve it.

Without cut links the result is the smallest surplus. With them it is a search over the sets of up to 4 failures, on bit sets. Servers with equal copies and links
are interchangeable, so the search fails them in one order only. It runs when a volume is planned, and a change of a link replans only the volumes that have both ends.

| `BenchmarkAssess`, 14 racks | Time |
| --- | --- |
| No cut link | 1.1 µs |
| One cut link | 3.4 µs |
| Two pairs of groups cut apart | 5.2 µs |
| 7 disjoint cut links, so that no two servers are interchangeable | 32 µs |

A plan of a healthy volume went from 4.4 to 5.8 µs, which is 1.1 s more for a new leader with 800,000 volumes. `BenchmarkFullScale` (1,000 servers, 100,000 volumes, two runs each on 2 shared cores)
took the same time as f728bdf, with 57 against 42 to 47 CPU seconds for the moves, and 70 to 74 against 54 to 60 for the repairs. That includes the fake servers' probes and other changes since that release.

The planner's steps still use the plain count. A rebuild that fails at a negative tolerance marks its generation as undecodable, which a cut link must not cause.

The property test compares 600 seeded volumes per read quorum (7 and 10) with an oracle that tries every set of failures on plain lists.

## Finding cut links

| Option | Why not |
| --- | --- |
| The existing probes | One per server in 5 s covers a given pair every 65 s at 14 servers, and every 25 minutes at 300 |
| Only the servers' own failed calls | Polls are small and rare when idle, and miss servers that share no volume |
| All pairs, often | 90,000 probes a round at 300 servers |

Each server probes 2 peers per second in turn, and reports its silent peers as suspects. The leader repeats the probes of a suspect only while both ends are live,
so a dead server costs nothing. Failures must span 3 s, the time for which a dead server stays live, or each death would cut 299 links. `check-stop` probes all pairs once.

**Wrong guesses.**

- `check-stop` first removed each member without a lease, and then applied the cut links. That counted one cut twice, because such a member still grants: a safe stop stayed UNSAFE for good.
- A timeout on a slow peer first counted as a success. It is now inconclusive, so that it restores no link.
- Links were first forgotten when either end became unusable. Behind an MTU black hole, a large heartbeat made the server `down`, a small one made it live 8 s later, and `status` was HEALTHY for 6 s more.
- Keeping them across every fault then left 15 cut links on a server whose partition had ended. They now end with a network fault or a restart.

**Limits.** A link that loses only large packets between two servers is found in its turn, within 150 s at 300 servers. A new leader gets the cut links [from the servers](bugs/K520-new-leader-forgets-cut-links.md).

## Racks

A rack's outage still places new volumes on the other racks: 14 live members are worth more than a spread with 2 to 4 dead ones. The rebalance corrects them afterwards.
A step in the planner was rejected, because it would need its own targets, limits and retries. The rebalance takes only the volumes whose status depends on a rack, before any move for the load.

- A writable volume moves a slot without a log, which copies nothing. One with all logs in a rack is sealed, but only if another rack has room for a log, or its successors would be sealed in a loop.
- A new volume is halved in size before it is put on too few racks.
- Other operations no longer hold these moves back, except an operator's `move`.
- `health` stays that of the worst volume, because the planner and users' scripts wait on it. The verdict and the exit status show the racks.
- With too few racks the verdict stays HEALTHY. No action of the cluster could change that, and such clusters exited with 0 before.
