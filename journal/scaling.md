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
the 20 s after the fault. Not tried: letting rarely read volumes lapse, which costs a quiet cluster a round trip.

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
process that decodes 1,000 map streams, and have not confirmed that.

Fencing is 14 calls per volume, once after a recovery, and 18% of the leader's CPU in that case. I left it alone,
because it carries an invariant. Another 29% of the masters' CPU was the Go scheduler on 32 processors.

Wrong method: I first timed propagation from the first order that carried a placement. The median came out at
-1.1 s, because orders queued behind each other. It is now timed from the leader's log line of the commit.
