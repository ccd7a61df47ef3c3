# Overload on 300 real machines

[docs/scaling.md](../docs/scaling.md#real-machines) describes the cluster. Every figure is from one run of 10 to 30 s.
The builds were not alternated, and each also has the unrelated commits up to its base.

| Build | Content |
| --- | --- |
| A | 071274a |
| B | fd94be1 with the dial change |
| C | 04f5cdd with the dial change and the timeout change |

## Closed-loop uniform reads

Cold drivers start at once with no connection and no map. Warm ones ran `--warm-up`, which these runs added.

| Build | Drivers | In flight per server | Reads/s | Failed | Shard bytes per byte served |
| --- | --- | --- | --- | --- | --- |
| A | cold | 48 | 0 from the 5th second | all from the 5th second | |
| B | cold | 48 | 1,350 | 69% | 5.9 |
| B | warm | 16 | 11,400 | 1.3% | 2.7 |
| B | warm | 6 | 11,400 | 0.05% | 2.5 |
| C | warm | 6 | 26,100 | 0.35% | 1.15 |
| C | warm | 2 | 27,700 | 0 | 1.07 |
| C, drivers patched to neither hedge nor probe slow servers | warm | 6 | 36,200 | 0 | 1.04 |
| Plain TCP | warm | 6 | 88,000 | | |

**The dial change.** With A, the accept queue of a sampled server, 4,096 long, overflowed 19,514 times. A call that timed
out cancelled its dial and freed the slot, so the limit of 8 dials bounded no rate. Now the dial keeps its slot and joins
the pool, and a suspect address has one slot. That server had no overflow with B. The guess that dials were the whole
cause was wrong: B still collapsed.

**The timeout change.** With B, 13% of the reads of a healthy cluster were reconstructed, far above the hedge budget. The
paths outside the budget are the 200 ms suspect mark and the 600 ms hedge. Both grew with medians, which do not move
when a minority of 300 servers saturates. They now follow the fifth slowest server. Goodput rose 2.3 times, but more reads
failed as overloaded. No hedging at all is faster still, and was rejected because a paused server would then block its reads.

## The bad day is not solved

With C at 13,800 operations/s, the per-second p99 went from 55 ms to 753 ms in the second of the kill, passed 2 s in the
next, and was infinite from 6 s after it, which is about when repair was due. The first errors were overload replies.
59,254 reads failed and 11,465 took over 2 s.

The cluster did not recover when the servers returned. In the next two runs the median server was 100% busy, with 14% in
bellstore, and goodput was 237 and 119 reads/s. The sampled errors were lost leases and lookups that timed out. Even a
closed loop of 3 operations per server, 12 s later, got only 178 reads/s. Driver 0 was still waiting for the first run's
moves, so these runs started none. The earlier collapse with A had ended once the load stopped.

Suspected, and not tested:

- A failing read retries for 2 s through coordinators, local reconstruction and searches, and a search grows past silent
  servers to all 300. Nothing bounds that work by the rate of successful reads. A retry budget per process would.
- A call that times out closes its connection, so each one costs a handshake. Polls and probes have no dial limit.
- Load shedding happens in the process, after the kernel and the tunnel have spent most of a request's CPU.

547 more machines were booting during these runs, and may have competed for the hosts. The healthy control ended about
when they were requested, but the first 10 s of the killed run had a per-second p99 of at most 71 ms.

## Runs without a result

- The runs followed a fixed schedule, and the collapse delayed the drivers. The store was erased for the next run before
  the audit had finished, and most drivers missed the runs with small photos, 100 servers and 30 servers.
  The audit therefore counted 79,376 of 125,267 photos as lost; its sampled errors came from the new, empty servers. It
  neither shows nor excludes a loss.
- In a trial of A on 30 servers, one of at most 14 running drivers made 417 reads/s. If the others matched it, that is
  about 195 per server, and 300 servers reach half of that against a target of 80%.
- 1,000 machines were allocated too late to start the store on them.
