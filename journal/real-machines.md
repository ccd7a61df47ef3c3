# Overload on 300 real machines

[Earlier measurements](scaling-measurements.md#real-machines) and [a later section](#the-bad-days-of-8ff614d) have the figures of [builds I and J](#builds-e-to-j). Builds A to D ran on 300 one-core machines:
A to C with 150 drivers and 120,000 photos, and D with 100 drivers, 80,000 photos and volumes of 128 MiB. Every figure is from one run of 10 to 60 s.
The builds were not alternated, and each also has the unrelated commits up to its base.

| Build | Content |
| --- | --- |
| A | 071274a |
| B | fd94be1 with the dial change |
| C | 04f5cdd with the dial change and the timeout change |
| D | 52995a5, with failure budgets for lookups and lease-less reconstructions |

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

## Results of build C

| Measure | Result |
| --- | --- |
| Start until 300 servers are live | 2 s |
| Load of 37 GB, without reads | 34 s, or 3,500 uploads/s |
| Seal of the remaining writable volumes | 7 s |
| Plain TCP, 300 KB replies from random servers | 88 MB/s per server, or 88,000 replies/s |
| Plain synced 300 KiB writes | 119 MB/s on the median server, 26 on the slowest |
| Peak uniform reads, 2 in flight per server | 27,700 reads/s, or 92 per server; none failed, 1 took over 2 s |
| 6 in flight per server | 26,100 reads/s; 0.4% failed |

The bad day ran at 13,800 operations/s, with 1% writes and a Zipf distribution over each driver's own photos. The runs
followed each other on one cluster, 12 s apart, and their faults began after 10 s.

| Run | Failed reads | Worst 10 s p99 |
| --- | --- | --- |
| Healthy | 0 of 275,000 | 75 ms |
| 20 servers killed, 5% of shards moving | 14% | infinite |
| 20 servers paused | 96% | infinite |
| One rack killed | 97% | infinite |

The last two runs were already failing before their faults. They show that the overload of the killed run **sustained
itself while the load continued**, and do not measure their own faults.

## The collapse of build C

With C at 13,800 operations/s, the per-second p99 went from 55 ms to 753 ms in the second of the kill, passed 2 s in the
next, and was infinite from 6 s after it, which is about when repair was due. The first errors were overload replies.
59,254 reads failed and 11,465 took over 2 s.

The cluster did not recover when the servers returned. In the next two runs the median server was 100% busy, with 14% in
bellstore, and goodput was 237 and 119 reads/s. The sampled errors were lost leases and lookups that timed out. Even a
closed loop of 3 operations per server, 12 s later, got only 178 reads/s. Driver 0 was still waiting for the first run's
moves, so these runs started none. The earlier collapse with A had ended once the load stopped.

Suspected at the time, and not tested:

- A failing read retries for 2 s through coordinators, local reconstruction and searches, and a search grows past silent
  servers to all 300. Nothing bounds that work by the rate of successful reads. A retry budget per process would.
- A call that times out closes its connection, so each one costs a handshake. Polls and probes have no dial limit.
- Load shedding happens in the process, after the kernel and the tunnel have spent most of a request's CPU.

547 more machines were booting during these runs, and may have competed for the hosts. The healthy control ended about
when they were requested, but the first 10 s of the killed run had a per-second p99 of at most 71 ms.

## The bad day with build D

D did not collapse in three runs, and a complete audit after each found no loss. All three still failed `bellbench check`.

| 20 servers | Killed | Paused | Killed |
| --- | --- | --- | --- |
| Operations/s, 1% of them writes | 10,000 | 10,000 | 13,800 |
| Healthy p99, and worst 10 s p99 | 44, 348 ms | 44, 383 ms | 62, 1,122 ms |
| Failed reads, and reads over 2 s | 0, 3 | 0, 9 | 64, 603 |

The third is the closest to the run that collapsed:

| 20 servers killed at 13,800 operations/s | C | D |
| --- | --- | --- |
| Drivers, and logical readers | 150 and 1,200 | 100 and 800 |
| Photos at the start | 122,000 | 90,000 |
| Other machines booting | 547 | 0 |
| p99 in the 10 s before the fault | 57 ms | 62 ms |
| Failed reads in the first 10 s after it | 1,780 | 53 |
| Failed reads in the next 10 s | 57,455 | 11 |
| Failed reads in the next 20 s | not run | 0 |

**This does not isolate the failure budgets.** C was not repeated on the second cluster, and D has other commits too, such
as the bound on hedged reconstructions. Fewer drivers mean fewer connections and probes per server, and fewer photos mean
about a quarter less repair. The machines and the killed servers differed. Nothing recorded whether a budget was ever
exhausted. D also never reached the state that C could not leave: its median server was at most 68% busy over 5 s, and
the 90th percentile 92%. Recovery from a saturation of the whole cluster remains untested.

Open problems at that time:

- At 10,000 operations/s, the per-second p99 was 130 to 230 ms for 8 s after the fault, and then rose to about 750 ms in
  both runs. The sampled reads over 2 s began 9 to 11 s after the fault, when about 140 tasks were running or queued.
  Repair traffic is the suspected cause.
- At 13,800 operations/s, reads failed from 2 to 13 s after the kill. The sampled errors were overload replies: a wait of
  over 500 ms for a CPU, or a full reconstruction queue. One delete failed, and 4 reads were exempt from the check.
- In the paused run, the rebuild of a volume that lacked 4 shards reported 66 kB of 55 MB from second 35 to 60. Its transfers
  expired after 30 s, but the job failed only after 40 s, when the paused servers resumed. The retry took 1.6 s.
  The probable cause, from reading `shardjob` and not reproduced: with exactly 10 sources, one failed fetch starts the
  last-resort attempt. There `readShards` calls the paused holder of each missing shard in sequence, with a 20 s timeout
  each, before it decodes. Two such holders already exceed the 30 s after which a transfer expires.

## Earlier runs without a result

- The runs followed a fixed schedule, and the collapse delayed the drivers. The store was erased for the next run before
  the audit had finished, and most drivers missed the runs with small photos, 100 servers and 30 servers.
  The audit therefore counted 79,376 of 125,267 photos as lost; its sampled errors came from the new, empty servers. It
  neither shows nor excludes a loss.
- In a trial of A on 30 servers, one of at most 14 running drivers made 417 reads/s. If the others matched it, that is
  about 195 per server, and 300 servers reach half of that against a target of 80%.
- 1,000 machines were allocated too late to start the store on them.

## Builds E to J

These ran with the method of [Earlier measurements](scaling-measurements.md#real-machines). Plain TCP gave 430 replies/s per core on one-core
machines and 389 on two-core ones, so two servers share a machine. Driver 0 was not run, because it scrapes every node just before its first read.

| Build | Commit | Main changes |
| --- | --- | --- |
| E | 836e3b9 | D, as released |
| F | 31f1ad2 | [Congestion windows and fewer hedges](congestion.md), [small paced steps](job-pacing.md), no wait for unneeded silent sources, balanced data shards |
| G | f6bbbf6 | |
| H | ae89127 | Cheaper direct reads |
| I | 324ee8c | Fewer polls per epoch |
| J | 8ff614d with slower moves | Coordinators ranked by poll delay, an upload window |

### 30 servers

Each row is another cluster or another set of machines. The fault takes 2 servers.

| Build | Drivers | Plain TCP/s | Peak reads/s | Reads/s in the mix | Bad-day rate | Healthy p99 | Worst p99, killed | Worst p99, paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| E | 8 | 8,200 | 6,100 | 3,700 | 1,850 | 47 ms | 9,104 of 80,945 reads failed | 1,564 ms; 2 failed, 72 over 2 s |
| F | 8 | 8,900 | 8,400 | 4,850 | 1,850 | 38 ms | 74 ms | 61 ms |
| H | 10 | 11,900 | 11,600 | 5,400 | 2,600 | 20 ms | 138 ms | |
| H | 10 | 11,600 | 12,000 | 5,300 | 2,600 | 29 ms | 79 ms | |

**Wrong guess: that the collapse needed 300 servers, and that the failure budgets had ended it.** With 6.7% uploads in place of 1% writes, E
collapsed on 30. Its p99 passed 2 s when repair started, and over half of the reads still failed when repair had almost ended.
The run had 24,000 lease failures and 74,000 dials, against 0 and 6,000 with F. F's changes were not measured one by one here.

At the peak, E's hedges read 1.30 shard bytes per byte served, and F's 1.03. H's 390 reads/s per server are more than I's 320, and so is the plain TCP
rate of its machines. Against H's figure, 300 servers reach 63%.

E served 12,000 reads/s and 830 uploads/s of 8 KB with a p99 of 73 ms.

### 300 servers

| Build | Machines | Volumes | Rate | Healthy p99 | Worst p99, killed | Failed reads | Over 2 s | Dials by servers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| G | 45 | 16 MiB | 3,000 | 48 ms | 1,024 ms | 0 of 148,898 | 30 | 89,000 |
| I | 150 | 32 MiB | 17,200 | 49 ms | 1,351 ms | 599 of 938,849 | 636 | 340,000 |
| J | 149 | 32 MiB | 17,200 | 57 ms | 473 ms | 0 of 597,492 | 52 | 217,000 |

Every audit was clean, and every run recovered under load. With I, the median server was 86% busy, reads failed from 6 to 21 s after the kill, and the p99 then
settled at 170 ms.

**Slower moves.** A move's minimum rate was 1.3 MB/s, four times that of a repair, and each finished move costs two epochs of at least
182 polls. J lowers it to 0.16 MB/s, and the share of time from 5% to 2%. The cost is a slower drain or rebalance under load. **J does
not isolate that change:** it has 11 other commits, other victims, 18% fewer photos at the start, and a shorter run.

At that minimum, filling one new server with 4.2 TB would take 300 days. The slow pace therefore now applies only while the target server
is repairing. That rule has not run on 300 servers, and it lets moves run faster than in J until the repairs begin.
[The I/O scheduler](io-scheduler.md) has since replaced it.

### A partly connected machine

In the first store of build I, one machine had no link to most others, but the leader counted its servers as live. Reads were
served around it: 64,900 reads/s with 6 in flight per server and 74,600 with 12, none failed or over 2 s.

**`seal --all` failed after 54 s, with 11 volumes still sealing.** An encode targets every live member, and fails if the executor cannot reach one.
The photos stay on their 3 replicas. A retried encode [now skips such a target](lifecycle.md#a-member-that-only-sends-heartbeats).

The mix reached 33,100 reads/s with 4 in flight per server. With 8 it fell to 26,700, 23 uploads failed and 13 reads took over 2 s.
Full or sealing volumes refused 11,000 attempts, against 25,000 accepted. That concurrency was not repeated after the machine was replaced.

### Open problems

- The sampled failures were of one popular photo per run. Its reader's congestion window to the owner timed out, and no other attempt succeeded within 2 s.
  [A later rule](bad-day-tail.md#a-popular-photo-on-a-saturated-owner) removes most of these in simulation.
- Connection pools grow when replies slow down, so dials add load just when the CPUs saturate. Their cost was not isolated.
- A server's jobs take turns, so its rebuilds finish together and late. Running the oldest first would restore redundancy sooner.
- Uploads choose a volume at random, so the slowest machine probably limits the mix.
- None of these bad days had volumes over 64 MiB, so the share of the tail that is due to frequent epochs and seals is unknown.

## The bad days of 8ff614d

Commit 8ff614d. Each column is one open-loop run of 33 to 35 s, with 15 reads and 0.1 deletes per upload, and a Zipf distribution over each
driver's own photos. At second 10, the servers of 10 machines stopped and 5% of the shards began to move. The first three runs followed each other on one
cluster of 298 servers, at half of the peak with uploads. The last ran **1,000 server processes on the same 149 machines**, not on
1,000 machines. They were ready in 8.4 s, and sealed 500 volumes of 48 MB in 11 s.

| | 20 killed | 20 paused | A rack of 20 killed | 68 of 1,000 killed |
| --- | --- | --- | --- | --- |
| Reads/s | 17,100 | 17,000 | 17,000 | 9,900 |
| Healthy p99 | 57 ms | 63 ms | 60 ms | 44 ms |
| Worst 10 s p99 | 473 ms | 339 ms | 385 ms | 327 ms |
| Reads | 597,492 | 562,684 | 562,145 | 347,169 |
| Failed reads | 0 | 0 | **7** | 0 |
| Reads over 2 s | **52** | **3** | **29** | 0 |
| `bellbench check` | Fails | Fails | Fails | Passes |
| Volumes below 10 shards, and their exempt reads | 1, 35 | 1, 76 | 0, 0 | 1, 282 |
| Degraded volumes repaired after about 25 s | 23% | 31% | 16% | 72% |
| Time until all were repaired; the load ended after 23 to 25 s | 34 s | 35 s | 95% after 41 s | 30 s |
| Photos audited afterwards, all correct | 195,966 | 233,475 | 270,987 | 103,764 |

The moves had not finished at those times. Repair to completion under load was not measured.

The bottleneck is CPU. The median server goes from about 45% to 80% busy, and the slowest saturate. Reconstruction adds 40 to 55% to
the shard bytes, and servers open 95,000 to 217,000 connections to each other. The tail is worst from 4 to 10 s after the fault, when repairs and
their epoch changes start. Shards of 3 MB change epochs far more often than shards of 3 GB would.

## 300 servers with the new request control

[The earlier figures](earlier-performance.md#the-bad-day-on-300-servers) have the three runs of 2834ab9. The servers' machines were 52 to 62% busy, against 80% above,
and read 1.6 shard bytes per byte served. The loads differ, so that is no measured gain.

**The drivers were too few.** Each two-core driver received about 100 MB/s over TLS. In every run, the host of one driver took 20 to 35% of its CPU, and all failed
and slow reads were that driver's. In two runs its worst window began before the fault. We take that for an overloaded client, but no run without one confirms it.

A second cluster with 90 drivers was loaded and sealed, but was lost before its first run. The rack, and 1,000 processes, are therefore not measured.
The next attempt should use 90 drivers, and start the three faults from the same script that loads the cluster.
