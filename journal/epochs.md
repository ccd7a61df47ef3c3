# Cheap and paced epochs

## Problem

An epoch cost at least 182 polls, all at once and each with a route, and 14 journal syncs. In the first 0.5 s of sealing 15 volumes,
leases and journals took 19% of all cores. The leader limited epochs only for volumes with 11 or fewer live members.

## Polls for new epochs

Reads do not need an epoch's polls: the old lease stays valid, and renewals run anyway. Only the leader's next step and quick deletes wait for them.
A server that renews leases therefore polls a peer for new epochs once per 10 ms times its number of peers, and without the route.
From 140 peers on, that is no more often than the renewals. An idle server, a joining member and a volume with a waiting read still poll at once.

No lease rule changed. A member now computes its lease just before it enters an epoch, as a read at that instant would have. Otherwise the first
read would find only the lease that the last such computation left. The scenario `delete-before-the-epoch-polls` cuts a member off in that state.

`BenchmarkEpochsBesideReads`: 30 servers in one process, 60 volumes per pair, 50 epochs/s, renewals included, on a loaded machine.

| Per epoch | Before, 1 run | After, 3 runs |
| --- | --- | --- |
| Polls | 154 | 60 |
| Allocations | 12,900 | 3,800 |
| CPU, ms | 25.6 | 9.4 to 12.2 |
| Journal syncs | 14 | 14 |

The polls no longer grow with the rate of epochs. The row includes a second change: a poll with equal digests visits only the links that changed.
Visiting all 60 had been 12% of a profile of waiting reads. System calls were 26% of that profile and CBOR 13%, so I wrote no encoder.

## The leader's window

Mass moves on 8 cores: 20 servers, volumes of 4 MiB in memory, 4,000 reads/s. Each row has one figure per run.

| Build | Healthy p99, ms | p99 beside the moves, ms | Moves, MB/s |
| --- | --- | --- | --- |
| b3288a9 | 2.6, 3.0, 2.3 | 23, 25, 19 | 35, 35, 40 |
| Window of 16, alternating with it. It includes other changes since b3288a9 | 1.8, 1.8, 1.8 | 7.1, 6.2, 6.3 | 54, 55, 56 |
| Window of 16, at the same time as the next three | 2.1, 2.3 | 10.7, 9.9 | 51, 49 |
| Window of 8 | 1.9, 2.3 | 6.4, 6.8 | 39, 38 |
| Window of 8, each peer polled at its own time | 1.9, 3.1 | 4.7, 6.1 | 38, 36 |
| The same with 5 (kept) | 1.9, 2.4 | 3.7, 4.4 | 24, 27 |

No read failed. A third round of the last four rows lost over 40% of its CPU to the hypervisor, and had p99s of 477 to 1,090 ms and 10 MB/s in every row.
I had first polled all peers at one time, to share wake-ups. A read then waits for the whole burst.

The window closes on leases, because their delay follows the load. A volume may never get one, so after a lease duration a write of the epoch suffices.
A queued epoch does not count toward the timeout of an operation. Pushes to one server share a request, which replaced the rule that a busy leader
pushes to one member only. That rule had saved leader CPU at 1,000 servers (leader-load.md), and I have no result without it: `Masters` did not finish its
300 servers within 270 s on a loaded machine, where it takes about 200 s on a quiet one. The window may slow its jobs of 1 s.

### Priorities need a reservation

The test that freezes pass queued moves failed in 23 of 150 runs, once with no freeze at all. The queue tried the higher priority first, but a server that
had absorbed an epoch went to whichever waiter then had a quorum. The more moves wait, the surer one of them is first, so an urgent repair could wait for
a whole rebalance. A waiter now reserves its members against the lower priorities, and that check failed in none of 650 runs. A waiter has a lease quorum,
so only backlogs delay it. But a backlog lasts as long as its server stores no epoch, and the first version then blocked the waiter's other members too.
A reserved server now takes a lower priority while its backlog is zero.

## Continuous sealing: a miss

16 servers, volumes of 2 MiB, 150 uploads/s, so about 20 seals per second. No read or upload failed.

| Build | Healthy p99, ms | p99 beside the uploads, ms |
| --- | --- | --- |
| b3288a9, on disk | 2.7, 2.8, 2.2 | 85, 67, 34 |
| Window of 16, on disk | 1.8, 1.6, 1.4 | 84, 18, 31 |
| Window of 16, in memory | 1.7, 1.6, 1.7 | 24, 18, 19 |
| Window of 8 and spread polls, in memory | 1.7, 1.6, 1.5 | 22, 17, 23 |
| The same, and non-replicas of a new volume defer their second poll (not kept) | 1.8, 1.6, 2.0 | 25, 19, 21 |
| The same uploads into volumes that do not fill | | 3.4, 3.3, 2.7 |

The target is twice the healthy p99. A new volume still costs two rounds of polls at once, because uploads wait for them, and sending polls took 11% of the
servers' CPU. The variant should remove about 30% of those polls and gained nothing, and neither did the window. The cause of the tail is unknown.
Of 4.1 cores in a profile, calls that I could not attribute took 1.3, polls 0.5, reads 0.4, uploads 0.4, the Go scheduler 0.4 and jobs 0.2.

## Spacing the epochs of the bad day: not kept

[control-bursts](control-bursts.md) later found the causes, and spreads the work of each epoch instead.

The bad day's slow reads come in bursts that coincide with epochs (read-planner.md). All figures here are from 30 servers on 8 reserved cores of a
noisy machine: its load was 50 to 300, and the disk was shared. The unchanged build had p99s of 27 to 110 ms, against about 20 ms earlier that day.
Three more runs were overloaded and failed reads, two of them with a fixed GOMAXPROCS. A compiler shared the cores in at least one.

The leader logged each epoch, and each read was classed by the epochs from 50 ms before its start to 5 ms after. p99 in ms, and the share of the slowest 1%:

| Epochs near the read | 0 | 1 | 2 | 3 | 4 or more |
| --- | --- | --- | --- | --- | --- |
| 4,000 operations/s, unchanged | 15, 16% | 27, 36% | 35, 35% | 13, 0% | 38, 13% |
| 3,000/s, 40% moved, switched as below | 10, 13% | 15, 13% | 21, 11% | 24, 12% | 41, 51% |
| The same, the quietest run | 5.9, 9% | 6.6, 8% | 12, 20% | 16, 14% | 29, 50% |

With spare CPU, groups of epochs cause half of the tail. Near saturation a single epoch does, and spacing cannot remove those. The first row's p99 was 23 ms,
so even free epochs would have gained only a third.

**Wrong guess:** that the scheduler has rounds of 0.5 s. It plans on each event. In the one log that I read, the two servers were marked down 0.5 s apart, each
repair delay ended 1 s later, and each such event started work on many volumes at once. I did not explain the later bursts.

The change gave each server that reports reads a gap after every epoch: 50 ms, or 1 s divided by the queued volumes if that is less. Urgent volumes and idle servers
had none. Job starts were not spaced. Alternating runs at 4,000 operations/s, one figure per run:

| | Worst 10 s p99, ms, unchanged | With gaps | Repair, s, unchanged | With gaps |
| --- | --- | --- | --- | --- |
| Killed, uniform | 41, 46, 31 | 24, 32, 45 | over 12.9, 17.2, 14.4 | over 12.9, 14.6, 17.3 |
| Paused, Zipf | 35, 34 | 42, 30 | 15.1, 17.5 | 13.2, 13.2 |

The gaps won three pairs of five, which is no evidence. One unpaired run with gaps had 85 ms, and a prototype with one gap for the whole cluster had 81 against 110, and 33 against 37.
The other options were switched every 1 to 4 s within a run, so that both
sides shared the noise. Each cell has the p99 of all reads in ms, and then the median of the p99s of about 21 seconds:

| Option | Off | On |
| --- | --- | --- |
| At least 2 processors per node, in case a journal sync holds the only one | 47, 29 | 47, 34 |
| A pause of 150 to 450 ms between a server's map watches | 53, 32 | 42, 32 |
| That pause, the gaps, and no heartbeat for an epoch before its sync; two runs at 3,000/s | 13.9, 6.7 and 5.4, 1.9 | 9.8, 5.3 and 4.1, 1.8 |
| Each push delayed by up to 25 ms; the same two runs | 13.6, 6.1 and 5.0, 1.8 | 10.1, 5.0 and 4.4, 1.8 |
| A window of 5 (off) against 2 and 1; two runs, all reads only | 25 and 42 | 30, 29 and 38, 40 |

The third and fourth rows gain 12 to 30%, but a few bursts decide each figure, and the jobs ended before the runs did. They are the options to repeat on a quiet machine.

No single cost dominates an epoch. Of a profile of 11 s on 8 cores, all directory operations took 1.3%, heartbeats 0.6%, map watches 0.3%, the masters' own code 0.3% and
sending TCP polls 0.2%. The journal table's mutex is not held across I/O.

## Syncs

Each journal is its own file, so an epoch still costs one sync per member. Concurrent appends to one journal share it.

| Option | Why it was not built |
| --- | --- |
| `syncfs` after a batch | It also writes the dirty shards of every job, so an epoch would wait for those |
| One log of placements per directory | A second copy of each placement, with its own rules for loss, rollback and moved journals. The window already bounds the rate of syncs |

## Reads without a sender time

A read that found its peers busy polled all 13. `BenchmarkReadsWithoutSenderTime`, in polls per read, one run each:

| Concurrent reads on one server | 1 | 4 | 16 |
| --- | --- | --- | --- |
| Before | 9.0 | 8.2 | 4.1 |
| 9 peers, preferring those that another read has asked for | 9.0 | 6.8 | 3.7 |
| And in rounds (kept) | 9.0 | 6.4 | 2.2 |

Rounds gained nothing once a sync took over 10 ms, because every read then widens to 13 peers. A lone read needs 9 grants by the lease rule.

## Renewals and dials at 300 servers

test/saturation with 300 servers and 55 reads/s each, 4 s healthy and 4 s with 20 killed, one run each. Each packet costs each machine 80 µs.

| | Polls/s per server | p99 healthy, killed | Dials by servers healthy, killed |
| --- | --- | --- | --- |
| With leases | 84, then 88 | 31, 106 ms | 18, 28,850 |
| With every lease check skipped | 0 | 30, 103 ms | 17, 25,627 |

Polls thus add 3% to the p99 and 11% of the dials; reconstructions cause the others. These servers have fewer peers than those that sent 183 polls/s,
so real clusters may pay twice that. Renewals are also bounded at 4 polls per read at any cluster size (scaling.md). I left the design alone.
