# Paged inventories, and a failover with 800,000 volumes

## Problem

A new leader needs every server's inventory before it plans. With 300,000 volumes, f728bdf failed over in 51 s and logged over 200 false
"down" events. With 800,000, a server has 75,000 reports (7 MB), and the leader 11.2 million.

The inventory was one heartbeat. A server sent nothing else while it built it, and the leader saw nothing until it had decoded it, so a slow
inventory looked like a dead server. A limiter asked 32 servers at a time, but freed a slot after 250 ms, so it limited nothing once inventories
were slow. While it had waiters, it also suspended the timeouts of all servers.

## Pages

| Option | Assessment |
| --- | --- |
| Longer timeouts for a new leader | Delays the detection of dead servers, and needs a constant per cluster size |
| A second call for liveness | Two streams whose order matters for boots and fences. The inventory still arrives at once |
| Apply each page as a delta, and mark the server as partial | Every reader of the reports must then know about partial servers: drops, `list`, permits, health |
| **Stage the pages, and apply them with the last** | Chosen |

The server fixes the set of volumes when a transfer starts, and leaves later changes to the next one. A transfer is thus exactly one slow heartbeat,
which the leader had to tolerate anyway, and no reader of the registry has changed. Large deltas, as after a restart, are paged in the same way.
My first draft added the changes to the last page. That page would have had no bound.

- A page counts as a heartbeat only if the transfer has grown beyond its earlier maximum. A server that restarts it for ever times out.
- A server that owes its first inventory does not time out while any other first inventory makes progress, because the leader may be the slow one.
  A server that has reported times out after 3 s, whatever the others do. This also covers servers of f728bdf, which send no pages.
- A page's own `BaseSequence` is one that no leader can have acknowledged. Masters of f728bdf ignore the new key, and would otherwise take a page for a whole inventory.
- The limiter is deleted.

One server that takes almost 3 s for each of its 74 pages delays a new leader by that long. I have not bounded that.

## Time

Pages ended the false events, and the failover still took 37 s. Three steps were left, and two of them held the scheduler's mutex.

| Step | Before | Change | After |
| --- | --- | --- | --- |
| Apply, per volume (`BenchmarkNewLeader`, 2 busy cores) | 11.9 µs | Rows in a sorted array instead of a hash table, and sorted inventories | 8.2 to 9.1 µs |
| Plan, per volume (the same) | 22.8 µs | Volumes in order, and idle ones on all processors. Not measured separately | 11.0 to 11.2 µs |
| Decode, per failover (profile) | 15 to 17 CPU s | The leader's packed form goes on the wire as varints | 2.3 CPU s |

A server's reports are one array, which the pages fill, and a volume's row holds only references. A staged inventory therefore needs no copy.
The planner has side effects through its environment (targets, epochs, random numbers). The parallel pass gives it stubs that record any use, and
keeps a result only if there was none and the planner stayed idle. Everything else is planned serially, as before.

Skipping the lookup of an earlier report for an ascending inventory gained nothing that I could measure. The cache miss moved to the insert.

## Results

`go test ./test/scale -run '^$' -benchtime 1x -bench DenseMasters/volumes=800000`: 3 real masters, and 160 simulated servers in one process with the real
heartbeat code. Single runs on a noisy machine. The time is from the kill until a new volume reaches its primary, and includes about 2 s of election.

| Version | Cores | Failover | Leader's CPU time | Its peak | False "down" events |
| --- | --- | --- | --- | --- | --- |
| Before, with only 300,000 volumes | 24, busy | 14.2 s | 20 s | 3.1 GB | 0 |
| Pages | 24, busy | 36.6 s | 61 s | 5.3 GB | 0 |
| Also sorted rows and parallel plans | 8, reserved, for all processes | 24.2 s | 52 s | 4.9 GB | 0 |
| Also packed pages | 24, busy | 15.0 s | 33 s | 4.5 GB | 0 |

*Busy* means the lowest priority under a load of 45 to 110, so the times of the rows are not comparable, and the CPU times roughly. The target of 15 s is reached only just.
The first row did not reproduce the false events, which were seen with all processes on 3 cores. `TestOnlyStalledInventoriesTimeOut` covers the mechanism.
What is left is 6 s of applying reports on one processor, mostly a cache miss per row, and 13 CPU s of planning.

With pages of 3 reports, the history checker passed a rolling upgrade from f728bdf, with a killed and a paused leader in between.

The recovery of empty masters from 800,000 volumes takes 81 to 110 s, and peaks at 5.7 GB. It commits every placement, and I have not worked on it.

## Not done

- `status`, a change of any server, and the creation of a volume each visit all volumes under the mutex.
- A follower could keep the inventories, which would remove the transfer from a failover. It would triple the heartbeats and the followers' memory.
