# Scaling on one machine

Single runs on a quiet 32-core AMD EPYC virtual machine, files in memory. The changes of each section were
measured together, so no gain below belongs to one change alone. Commands are in docs/scaling.md.

## Lease renewals

The first bad day on 300 processes used 30 cores at 6,000 reads/s and did not finish in 100 s. 1,000
processes ran out of thread IDs. I had expected gossip and heartbeats to bend first; the profile showed sync
polls and the Go scheduler. With random placement every server shares a volume with almost every other, so
the cluster sends up to 300 x 299 x 1.5 polls a second whatever its read rate.

- The renewal interval now grows with the peer count, from L/3 to 1.4 s. This departs from the design's
  L/3 and cannot affect safety: an expired lease only costs a round trip.
- Renewals start at 8 times per interval, so that they share wake-ups.
- A failed peer is retried after 200 ms only while something waits for it.
- `GOMAXPROCS` follows the load (journal/direct-reads.md), which also ended the thread exhaustion.

The servers then used 17 cores, the load phase took 15 s instead of 27, and no read failed. Polls are still
the largest cost. 1,000 processes still saturate 32 cores: 36,797 of 239,151 reads failed, all but 4 of them in
the 20 s after the fault.

## Renewals that follow the load

In the bad day at 1,000 processes, a server sent 63 polls a second for 6 reads. In profiles of 50 servers,
sending polls took 22 to 24% of the CPU, answering calls (mostly polls) 32 to 38%, probes of dead servers 8 to 14%,
gossip 4% and the read handler under 1%. The hypervisor took much of the CPU in that run, and it did not finish.

- A server with more than 64 peers now renews only while renewing with all of them costs at most 4 polls per read.
  Otherwise a read syncs on demand. Comparing with 13 polls per read would have changed nothing: 6 x 13 exceeds 63.
  That comparison overstates the cost, because the grants of a sync serve the next 1.75 s of reads. I chose 4 by
  calculation and tried no other value.
- A failed gossip exchange no longer marks its peer, which had started up to a minute of probes. I guessed that this
  was over half of the probes. They were still 11% of the CPU afterwards, so I have measured no gain.
- Gossip's new connections were 2% of the CPU, and I left them alone.

| Run of bad-day-1000 | Hypervisor's share | Polls per server in about 15 s after the kill | Healthy p99 | Failed reads |
| --- | --- | --- | --- | --- |
| On demand | 0 to 2% | 733 | 22 ms | 12 |
| On demand, later commit | 1 to 17% | 686 | 43 ms | 42,120 |
| That commit, always renewing | 0 to 5% | 1,132 | 635 ms | 19,601 |

So the rule alone saves about 40% of the polls, where I had expected two thirds, and the machine remains at
its limit: all three runs fail the checker. I attribute the second to the hypervisor, but its commit also changed how
polls wait for journal writes, and I have not separated the two. At 300 processes the servers went from 17 cores to 13.

The 12 failures are probably the checker's error. It dates a new file at the previous disk scan, and did not scan
between the end of the traffic and the restart of the dead servers. A shard repaired after that restart thus counted as
present for the last reads. The one example printed fits: it started in the last 0.1 s, on a volume that had lacked
a quorum since the kill. The checker now scans there; the other two runs include that fix.

## Nine polls, and probes on demand

A waiting read now polls 9 responsive peers, and the rest after 10 ms. A suspect address is probed only when a caller asks
about it, and a failed poll counts as a probe. With these and the changes of [congestion.md](congestion.md) (93fad1c, which
also has cheaper system calls), two runs of bad-day-1000 failed no read. The checker passed the first; the second one's
verdict was not recorded. A server sent about 30 polls a second after the kill, against 46 to 49, and dials were 5% of its CPU.

Probes only on demand were a mistake: an idle process kept its mark for up to a minute after the server had returned, so its
next read was a reconstruction. Background probes are back. Without demand they slow to one per 1.5 s as the mark ages, and a
failed poll still replaces one. The runs above were not repeated with them. The test of swapped addresses failed 3 of 12
runs before, and 0 of 24 after.

## The masters, at 1,000 servers and 100,000 volumes

By calculation a cold start made 1,000 encodings of a 17 MB map at once, so this was fixed before the first run.
Placements now hold dictionary indexes (170 bytes became about 58), one encoding is shared, and a node sends 8
snapshots at a time. A refused server pulls from its peers; the benchmark leaves that out.

| | First run | Second run |
| --- | --- | --- |
| Leader's cores in moves, repairs (1 s jobs) | 4.0, 5.4 | 1.9, 2.7 |
| Peak memory, descriptors | 1,418 MB, 11,377 | 1,116 MB, 7,522 |
| Cold start, failover | 8.6 s, 4.3 s | 7.9 s, 5.0 s |

Between them: a busy leader pushes an epoch to 2 members instead of 15 (pushes were 18% of a profile at 300
servers), map replies leave at common times and share an encoding (13%), and heartbeats are capped at 2,000 a second.
Failover got slower, probably because that cap also delayed the inventories; they are now exempt. Masters now
also run with `GOGC=50`, to bring the peak under 1 GB. A third run, on 14 shared cores, gave 977 MB and a failover of
3.6 s, but a propagation p99 of 3.7 s and 45 s to rebuild empty masters. I attribute those two to the one
process that decodes 1,000 map streams, and have not confirmed that. A fourth run, alone on 32 cores, gave a
propagation p99 of 490 ms and 17 s to rebuild, but a failover of 4.98 s, a cold start of 16 s and a peak of 1,468 MB.
The 977 MB therefore did not hold. leader-load.md has the causes and the fixes.

Fencing is 14 calls per volume, once after a recovery, and 18% of the leader's CPU in that case. I left it alone,
because it carries an invariant. Another 29% of the masters' CPU was the Go scheduler on 32 processors.

Wrong method: I first timed propagation from the first order that carried a placement. The median came out at
-1.1 s, because orders queued behind each other. It is now timed from the leader's log line of the commit.
