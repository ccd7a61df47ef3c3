# Jobs beside reads: silent sources and small steps

## A rebuild waited for paused servers

On 300 machines, a rebuild from exactly 10 shards stalled for 40 s. One failed fetch started a last-resort attempt, which
called each paused holder in sequence for 20 s. `TestJobsDoNotWaitForUnneededPausedServers` reproduced it: a rebuild failed
after 80 s, a copy after 122 s, and a rebuild around corrupt blocks took 60 s.

One query replaced the two attempts. It keeps the replies that it has, retries transient failures, calls further sources
beside a suspect one, and ends with the first sufficient set. It also counts the zero padding of a lost shard as known.

The scheduler already canceled the jobs of a down executor or target, and queues orders per server. But an urgent rebuild
waited for the slots of paced jobs, and for its volume's own slower rebuild. It now has higher limits and cancels that rebuild.

## Pacing

A stripe of 1 MiB per shard moves 10 to 14 MiB, which occupies a link of 88 MB/s for 120 to 170 ms. Seals and urgent repairs
had no duty cycle. Commit 9c26060 gave every class [one rule](../docs/lifecycle.md#pacing) with steps of 128 or 256 KiB, and
lowered the minimum rate of an ordinary repair from 2.1 to 0.33 MB/s. The changes were measured only together.

All figures compare f93df0c with 9c26060, alternately, on noisy AMD EPYC virtual machines with the data in memory.

`scripts/bench-slow-links.sh` runs 30 servers with links of 88 MB/s on 6 cores, at 1,000 operations/s. The healthy p99 is about 25 ms.

| Scenario | p99 of the worst second before, ms | After | Mean job before, s | After |
| --- | --- | --- | --- | --- |
| 15 seals | 249, 258, 230 | 67, 87, 50 | 3.3, 2.2, 2.0 | 4.2, 3.0, 2.9 |
| 2 servers killed, 5% moved | 162, 95, 168 | 111, 170, 101 | 6.4, 6.9, 5.2 | unfinished, 12.6, 13.0 |

The second row is within the noise: seconds before the repair began had 40 to 140 ms too. Six earlier runs of it, and six with
4 servers killed, are left out. Their rebuilds took from 0.4 to 13 s, probably because the killed servers held very
different numbers of shards. The script now rebalances first.

`bellbench compare --measures seal_p99,repair_p99,scrub_p99 --popularity uniform --dataset-gb 1.2`, on 12 cores:

| During | p99 before, ms | After | The job's MB/s before | After |
| --- | --- | --- | --- | --- |
| Nothing | 53, 7.0, 13 | 37, 21, 9.5 | | |
| Scrub | 69, 12, 14 | 11, 11, 3.3 | 429, 385, 413 | 96, 99, 99 |
| Seal | 87, 100, 63 | 33, 48, 19 | 80, 114, 113 | 72, 67, 76 |
| Repair | 77, 69, 101 | 27, 114, 11 | 12, 17, 14 | 6.2, 7.3, 11 |

The slow-link runs shared one machine, and the first row is higher than the scrub's, so it gives no valid ratios. Against
the scrub's p99, seal and repair still miss the target of 1.5. The repair row includes the reconstructed reads. Without
traffic, seals ran at 308, 494 and 416 MB/s before, and at 491, 488 and 474 after.

The cost is durability on servers whose steps are slow: at the minimum rate, the repair of 20 servers takes 7 days instead of 27 hours.

## Not kept

- **Steps of 256 KiB on an idle server**, to fit the CPU's cache. Repair ran at 96, 124 and 100 MB/s, against 86, 152 and 160.
- **A limit at the sources** was not built. A step's duration includes their delay, and each gets a tenth of its bytes.
- **Spacing out epochs** was not built. It is the suspected rest of the seal's cost: in two of three runs the worst second
  is the first, in which all volumes change their epoch.

## The release against 836e3b9

The commits alternated on an idle machine, with `compare --measures self --popularity uniform --dataset-gb 4 --duration 3s` on 12 cores. The runs after
a semicolon had only the overload and the repair. They cover all changes between the commits, not the pacing alone.

| | 836e3b9 | 33b2b21 |
| --- | --- | --- |
| Peak reads/s | 26,148, 30,767, 28,786; 19,236, 29,162, 26,615, 24,215 | 25,963, 27,224, 27,909; 24,748, 26,896, 28,429, 24,686 |
| Goodput at twice that | 20,039, 23,453, 23,753; 17,149, 21,695, 21,141, 19,543 | 21,333, 22,752, 11,096; 19,994, 20,989, 20,393, 18,705 |
| Bad-day p99, killed, ms | 94, 95, 82 | 31, 55, 105 |
| Bad-day p99, paused | 80, 55, 78 | 33, 43, 81 |
| p99 in a seal | 89, 49, 48 | 10, 28, 29 |
| Its MB/s | 305, 256, 279 | 176, 153, 135 |
| p99 in a repair | 71, 104, 33; 26, 938, 69, 34 | 12, 23, ∞; 29, 15, 16, 20 |
| Its MB/s | 17, 29, 25; 19, 13, 25, 36 | 7.9, 10, 4.0; 12, 8.0, 12, 6.2 |

Jobs beside reads run at about half the speed, and the p99 is usually 2 to 3 times lower. In the third run of 33b2b21, 181,454 reads failed during the repair,
and its scrub and overload figures were bad too. A slower machine would explain all three, but that run had no measure of the machine's speed,
and the later ones, which had, did not repeat it. The next section tests that explanation.

## Failed reads in a repair: missing CPU, and no lasting collapse

We expected a metastable overload, and took CPU away to provoke one. The code is d29751a to 5c1b073, with 30 servers and the driver on 10 cores,
uniform reads, and 1 to 3 GB in the page cache. A busy process at a higher priority took a fixed share of each core. Other
work ran on the machine too, so only adjacent runs compare.

`compare --measures repair_p99 --popularity uniform --dataset-gb 1 --duration 3s`, alternately. The busy process started after the peak was sampled.

| CPU taken | Peak reads/s | Failed reads | p99, ms | Repair, MB/s |
| --- | --- | --- | --- | --- |
| None | 23,272, 20,678, 23,961 | 0, 0, 0 | 98, 214, 245 | 5.2, 3.4, 5.2 |
| 30% | 21,418, 21,946, 23,912 | 78,730, 134,500, 93,133, or 18, 38 and 18% | ∞ | 2.8, 3.3, 2.1 |

That has the symptoms of the bad run: the client's window refuses the reads, and the repair slows down. The measure has little slack, because with 2 servers
down and no repair the closed loop reached 53 and 64% of the healthy one. The machine's speed varies by more than that: within 10 minutes, the healthy peak
was 12,877 and 35,240 reads/s, at 641 and 259 µs of CPU per read, with at most 1% of steal time. This makes a slower machine the likely cause, but cannot prove it for that run.

A throwaway driver then printed counters for each second, at half of the healthy peak with the repair running.

| Question | Result |
| --- | --- |
| Does it recover after 55% is taken for 4 s? | 18,701, 20,175 and 18,007 reads failed, and none that was scheduled over 1 s after the end. The p99 was under 100 ms again after 2, 2 and 3 s |
| And with no slack? | In one run with 50% taken, failures ended as soon. But the load was about 95% of the capacity, so the backlog needed 16 s to fall from 0.9 to 0.1 s |
| And after 93% for 4 s? | Two runs at 80% of the degraded peak: failures ended within 0 and 2 s, and the p99 was normal after 4 s |
| Is load amplified while 40% is taken? | No: 1.03 requests per success, at most 3 hedges a second, and 1.52 to 1.60 shard bytes per byte served. A closed loop had 1.47 to 1.62 |
| Are failures proportional? | Somewhat higher. Goodput was 87, 66 and 76% of a closed loop beside the same busy process, or 91, 82 and 88% per core obtained |
| Does the repair yield? | Yes. At 2 to 5 MB/s it transfers about 1% as many bytes as the reads |

One run stayed at zero reads after the slowdown. That was a bug in the experiment's adjustable window, which disabled all of its slots.

### Goodput at twice the peak

With the servers on 4 cores and the driver on 6 others, goodput was 107, 95 and 106% of the peak. On shared cores, just before, it was 85, 79 and 70%.
The difference is in the driver: its CPU per success rose from about 270 to 390 µs, and that of the servers from 350 to 385.
It starts and refuses the excess reads, and holds 25,000 waiting goroutines, whose stacks the collector scans and shrinks.
None of these changes was kept:

| Change | Result, in adjacent runs |
| --- | --- |
| A queue of 1,000 reads instead of 1.5 s | 75, 80 and 82% of the peak. With 40% taken, 1.24, 1.02 and 0.97 times the goodput. It would absorb no burst |
| 48 slots per core instead of 16 | 38, 57 and 49% of the peak, although a closed loop of that width loses little |
| The driver reuses its most recent worker, whose stack is still large | 1.00 times the goodput over 4 pairs, and 0.96 with 40% taken. Three earlier pairs in a fixed order had suggested 1.07 to 1.40 |
| The window predicts waits from the slots that it grants (commit 6e6c102) | 1.00, 1.04 and 0.95 times the goodput. See below |

The last one addresses a real oscillation. From 3 times the capacity, reads that time out inflate the queue positions and shorten the
next waits, so the window alternates between admitting and refusing everything. In simulated time at 4 times, 7,504 of 28,000 requests
waited 1.9 s, and none with the change. With 60% taken throughout, 9,898, 4,794 and 4,847 refusals took over 1 s, against 8,218, 25,617 and 16,612.
But with 60% taken for 4 s, 23,558, 29,056 and 23,864 reads failed, against 18,260, 20,842 and 21,785: an accurate prediction refuses the reads
that the recovered cluster would serve in time. We chose fewer failures over faster refusals, so the oscillation remains.

## One threshold for urgency

The executor counted a rebuild's intact shards again, with its own copy of the planner's threshold. The order now has `IsUrgent`. An older server
ignores the field and still counts, and masters are upgraded first. In the opposite order, an urgent rebuild runs at the ordinary pace until the leader is upgraded.

## The limit of a server's step, on 45 machines

One core and about 600 Mbit/s per server, 3 servers killed, 3,100 uniform reads/s from the page cache, clear text. Each figure is the
worst 10 s p99 of one run; b3288a9 had 150 ms.

| Limit of a step's cost | p99, ms |
| --- | --- |
| 10 ms | 208 to 354 in 5 runs |
| 50 ms | 106, 102 |
| 100 ms | 80 |
| No jobs | 113, 79 |

A step of a rebuild moves 1.3 MB, which takes about 20 ms on such a link. A limit of 10 ms was below every real cost, so the
share no longer followed the load, and repair took twice its share of the link. The limit is now 50 ms. 100 ms is within the noise
of that, and would halve every minimum rate again. The price is a minimum rate that no longer keeps up with sealing at full scale.
