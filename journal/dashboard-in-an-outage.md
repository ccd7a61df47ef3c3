# What the dashboard can know in an outage

**Problem.** With 5 members down, 63% of the reads failed after 2 s, and the charts showed a p99 of 14 ms and no errors.
Servers counted only their successful replies, and the leader kept the samples in its scheduler, so an election erased them.

## Failed reads

| Option | Result |
| --- | --- |
| Clients report their failures | Not built. It needs a new RPC that any holder of a read token could use to raise alerts, and a client that reaches no server reports nothing either |
| One count of error replies | Wrong by a large factor. With 6 of 20 servers killed under `wrk`, 18 failed HTTP reads/s caused 235 error replies/s |
| Whole HTTP reads and attempts, as two series | Chosen. Each has its own alert: in that run Prometheus reported 53% of the HTTP reads and 93% of the attempts |

The first version estimated a p99 of the failures from the power-of-two buckets of successful reads. Failures
cluster at a timeout, here near the lower end of a bucket, so it showed 4.15 s for reads that 40 connections completed about every 2.2 s.
A count and a sum give the exact mean, with less code.

## Samples across a change of leader

Committing them would add a Raft entry every 5 s to an idle cluster, and a stored format, for data that may be lost.
Keeping them on the servers would lose the history of exactly those that died. Each master now asks the others for new samples and merges them by time,
which also refills a restarted master.

## Live photos

Reports had only the deleted bytes. They now count tombstones. The first version showed 2,948 photos where 2,959 were live,
mostly because each volume's upload mark is a tombstone too; only tombstones with a needle's size count now. A shard's manifest records the bytes that its
encoder excluded but not their count. Adding the count would not help the stored shards, so the share of the bytes scales the count, and the result is labeled as an estimate.

## A shared disk

A file system's UUID is equal on machines cloned from one image, and a host name differs between containers on one disk.
The kernel's boot ID with the device number has neither fault.

## Refreshes

Panels were rebuilt at each poll, and skipped while text was selected, which left old health under a new time.
They are now patched in place, with rows matched by key.

## The version "(devel)"

Go records the commit by itself, except under `go run`, with `-buildvcs=false` in `GOFLAGS`, or, as measured with Go 1.26.8, in a linked Git worktree.
The program cannot recover it, so the documented install command passes `-buildvcs=true`.
