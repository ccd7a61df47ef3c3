# Why reads waited in the barrier on the bad day

All figures are from a noisy virtual machine, with a load of 40 to 175 on its other cores, and photos in the page cache. Unless a row says otherwise, 30 servers
and the driver shared 8 cores at 4,000 operations/s, with 2 servers killed and 5% of the shards moving.

## Problem

The p99 was 16 to 35 ms, against 2.2 once the jobs had ended. [The planner's log](read-planner.md#the-bad-day) had put most of it into the barrier of ordinary reads, but not said why.

## Method

Runs differ more than variants do: two runs with equal CPU time per read had a p90 of 4 and of 11 ms. So we used three other tools.

- `perf record` with wall-clock times, cut into 20 ms bins beside the latencies of the reads that started in each.
- A log in shared memory of every read, poll, answer and reply of all servers, which splits each slow barrier into phases.
- Variants that all processes switch every 130 ms, or every 1 to 3 s, by the wall clock, so that they share one run's placement and noise.

## What the slow reads wait for

**A core.** In a slow bin, 20 to 40 threads were runnable, some for 39 ms, and at most 4 waited for the disk. One to three cores were idle meanwhile, because each wake-up of a halted
virtual CPU loses about 20 µs and the kernel queues a woken thread behind its waker. So 8 cores act like 6, and the bad day needs 5 to 5.7:

| Cores | Healthy | Bad day |
| --- | --- | --- |
| Driver | 1.15 | 1.15 |
| Direct reads and their polls, with the Go scheduler | 2.1 | 2.3 |
| Reconstructions, at both ends | 0 | About 0.7 |
| Jobs, at both ends | 0 | 0.5 to 0.9 |
| Masters, heartbeats, map, journals and `Sync` calls | 0.15 | 0.4 on average, **about 3 in a burst** |

Barriers of over 5 ms, by their longest phase, as a share of all reads. The pacing below was already in that build.

| Phase | Share | Mean of that phase, ms |
| --- | --- | --- |
| 6 peers had answered, but the owner had not run | 2.7% | 6.6 |
| The read waited for the round of an earlier read | 2.0% | 6.6 |
| The peers had not answered | 1.9% | 5.3 |
| The owner was preempted in `sendmmsg` | 0.3% | 5.7 |
| A digest of its volume differed | 0.14% | |

**Wrong guesses.** Reads hardly ever wait for a journal write, a `Sync` call or the epoch of their own volume: the last row is all of that. One volume's mismatch affects no other, and dead
peers get no digest polls. The old epoch's quorum need not keep serving.

## Kept

| Change | Cause | Gain by itself |
| --- | --- | --- |
| Only the timer hedges, and a late timer first lets the socket be read | After a stall, the first reply of a batch found the hedge overdue and polled 6 more peers, although the rest of the batch completed the sync. The runtime also runs timers before it polls sockets | p99 16.3 to 12.8 ms, p90 4.7 to 4.0 (18 servers, 3 cores). On 8 cores that variant met a burst: 16.2 to 29.8, p90 3.7 to 4.1 |
| A round lasts at most 2 median round trips, and the first hedge follows 4 | Both followed the mean plus 4 deviations, which a few stalls raised to 9 to 20 ms. On 45 machines, reads waited 100 ms for two peers | 12.8 to 10.4 ms on 3 cores. On 8, with the first row, 16.2 to 13.8 |
| A read waits for a round only if the mean time between reads is below the round's duration | At 133 reads/s the wait shares nothing, and passes one late round on to the next read | 13.6 to 11.1 ms, p90 3.8 to 3.4. At the peak it costs 2.8% of the reads, against 8.7% without any rounds |
| A member with reads sends one `Sync` call of a new epoch per 10 ms, without the route. Its digest polls join those of reads, or wait 40 to 120 ms | A new volume cost 364 calls within 20 ms, and a failure creates several. The three worst bursts of a profile were those | With the next row: the worst bin's median fell from 17 to 5 ms where volumes were created. See below |
| A server with reads delays a report by up to 100 ms, reports an epoch only once it is synced, and pauses 250 to 750 ms between map watches | An epoch caused 28 heartbeats and 30 map replies at once | Heartbeats 0.065 to 0.04 cores, map 0.035 to 0.015 |

No rule for a grant has changed, only when a poll is sent.

The last two rows together gave 21 and 14 ms against 35 in adjacent runs. Switched every 2.6 s in a run with 30% of the shards moving, they gave **nothing**: 15.7 ms either way. That run's tail was
the jobs' CPU time, and single epochs without jobs left a p99 of 2.5 to 3. That prototype also had a fault: each new log starts a full sync, which ended the pacing on all members. Now only a read ends it.

**Costs.** While a cluster has reads, the polls of a new volume take about 0.25 s, at most 0.5, and an upload to it waits for them. An epoch is confirmed about 0.15 s later, by calculation. A server's map is up to 0.75 s old. An idle cluster is as before.

All changes together, in alternating runs. 4878d4b4 also has the other changes since f386137, among them smaller bursts of the jobs' transfers. Each figure is one run's p99 during the faults, in ms:

| | f386137 | 4878d4b4 |
| --- | --- | --- |
| Killed, uniform | 33 / 41 / 24 | 62 / 14 / 18 |
| Paused, Zipf | 16 / 17 / 18 | 14 / 27 / 11 |
| Server CPU per read, killed, µs | 970 / 922 / 905 | 974 / 924 / 943 |

The new build won four pairs of six, and the healthy p99 was 3 to 6 ms, so **the target of 3 times that is not shown**. We did not profile the two runs that it lost. In an earlier run like them, another
process had taken 2.3 of the 8 cores. With 60 servers on 3 cores, a read cost 7.2 and 7.2 polls before, and 7.4 and 7.1 after. One run of each build failed reads there, for a cause that we did not find.

The later reports made [K840](bugs/K840-new-volume-is-unreadable.md) more likely.

## Not kept

| Variant | p99 without and with it, ms |
| --- | --- |
| Releasing the processor before `fdatasync`, `sync_file_range` and direct writes (`entersyscallblock`), so that no poll waits for the monitor thread | 14.7, 15.5; and 26.6, 29.6. A run on tmpfs had suggested it, with 10 against 16 |
| `SCHED_BATCH`, so that a woken peer does not preempt the owner | 12.0, 13.2; and 17.8, 15.6 |
| A scheduler slice of 0.1 and 0.3 ms (separate runs) | 16; 21, 20 |
| No spare poll; 2 spares | 16.0; 15.3, 15.5. On 3 cores 22; 35, 34. Without a spare the p90 rises from 3.9 to 5.5 |
| A fixed first hedge after 1.5 ms | 16.0, 17.8 |
| A reader's hedges no earlier than 100 ms, in case they feed the queue for the CPU (3 saturated cores) | 55, 64 |
| Avoiding a peer as soon as its reply is 2 medians late | 24.3, 22.4; and 11.1, 15.0 |

## The CPU time of a read

Its profile is flat. Of the 0.53 cores in `sendmmsg`, half is the interrupt that wakes the peer's virtual CPU. The sends and receives are already batched, but at 133 reads/s per server a batch
has one read. Seven wake-ups are the floor of a barrier without a clock, unless reads wait milliseconds for each other. No item in Go code has over 3%: the two timers of a waiting read,
the peer table's lookup, the nonces, `mincore` and the monitor thread have 1 to 3% each, and were left alone.

With TLS at the peak, 42% of a server's time reads, encrypts and sends the photo, and about 35% is polls and their wake-ups.

## What remains

The tail now follows the CPU time of reconstructions and jobs, most of which is the kernel's copy of 10 ranges. On shared cores only a lower job share shortens it.
`bellbench` also scrapes all nodes at once 0.2 s before a fault. That stalls reads for 20 to 40 ms, and raises its healthy p99 from about 3 ms to between 6 and 16.
