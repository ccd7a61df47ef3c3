# One read planner

It supersedes the read rules of [attempt-planner.md](attempt-planner.md), [congestion.md](congestion.md) and [admission.md](admission.md).
Real-process figures are from a noisy machine. "Simulated" is `test/saturation`, which runs the real stack on a fake clock. "Model" is the event simulation in `rules/planner`.

## Problem

Fifteen open bugs were failed or slow reads, and each patch for one made another worse. Three causes were common to them:

- **A process had one pool of read slots.** Slow servers filled it, so a read gave its slot up when it was late. In an overload every read is late, so that rule got exceptions (K300, K441).
- **A slow owner was handled as an overload, and a dead one as a fault.** Only the second got a reconstruction at once (K440).
- **No queue knew a read's deadline.** Queues served the oldest call, which was the one about to be abandoned (K11, K17, K21).

The decisions also read the clock and the peer table, so only whole clusters could test them, at 10 to 60 s a run. The model takes about 1 s, and found most of the faults below.

## What replaced what

| Before | Now |
| --- | --- |
| Read slots, their adaptation, yielding, eviction of yielded reads, and the backlog rule | Deleted |
| A window per peer, for direct reads only, and its newest-first mode | One `Window` per peer and class of call, for every read |
| Deferred cancellation | Deleted. Abandoned calls lower the window's limit |
| Progress and trials per volume, the list of servers without a sync, the lists of stalled and declining targets | The state of the windows, and one rank per option |
| Turn arithmetic between sources, coordinators and the local decode | The option with the fewest failures, in the caller's order |
| "Spare capacity", "refused", and capped estimates | `Load`: idle, busy or overloaded |
| Each waiting read polled every 25 to 100 ms, to have its peer probed | The peer table probes while calls are open |
| The upload's own loop, exclusion timers and count of overloads; the delete's deadline extension | `planner.Upload`, and a `Plan` of kind `Writing`. Both use the one budget |

Six mechanisms decided whether a request leaves: slots, trials, the window, dial slots, the budget and the backoff. Five remain: the window, the backlog check, the transport's dial slots, the budget and the backoff.
The named constants of `router` (without `resolver`, `reconstruct` and listings), `peertable`, the queues of `admission` and `planner` fell from 73 to 70.
**It is not less code:** those files have 4,250 lines, from 3,770. An upload shares the budget and the package, but is no `Plan`: its attempts must not overlap, and its options change with the map.

[Resumable ranges](resumable-ranges.md) came later. They add one constant to those 70, and delete three of `reconstruct`; the fix of K150 adds two to `tcpsocket`. The five mechanisms are unchanged.
They replace only the adaptive stripe size, and add rules: the division of a record, the deadline on a full link, the repetition of an overtaken range, and the masked ranges of K110.

Coordinated reads need their own windows. In one shared window, two servers' coordinated reads would wait for each other's ranges.

**The error of a failed read** is the most telling one of its attempts: a source's refusal, then a failed barrier, any other reply, and last a timeout in a window. Any overload used to win, even the refusal of a hedge.
But calls that wait for a missing quorum fill the windows and the coordinators' queues, so such reads ended as overloaded.

## The window

| Step | Evidence |
| --- | --- |
| Distance does not count: the limit applies to the delay above the least one | Needed once the limit can fall. K17's fourth fix was undone for lack of it |
| Abandonments lower the limit, and calls are shed at twice the limit | Simulated, HTTP clients that fail over after 450 ms. Without shedding, they got no 503, each read lived for 6.3 s, and 265 to 344 of 1,400 reads still missed 3 s after the overload |
| Newest first while the queue cannot drain within the limit | Model, 2 s after 4 times the peak: a p99 of 48 ms, against 450 when the oldest call under 1 s came first. That order let the backlog delay every later read by 1 s |
| The backlog of a silence of over 1 s goes last | Simulated stall at 89% of the peak: 125 later reads missed before, and 22 to 55 with it |
| After a silence, the window opens as from a delay of 200 ms | The first replies are fast, and admitted 61 calls to one peer at once. It has no clear gain of its own |

Plain newest-first would starve a wide closed loop. The drain time tells that from an overload, because the queue of a closed loop does not grow.

**Wrong guess:** that the least delay could rise again from calls that ran alone, to follow a longer route. After a stall those calls are the slow ones, so queueing passed for distance, and 337 reads missed in a test that has none.
A route that gets longer now counts as queueing until its entry expires. That only makes hedges later.

The 200 ms that a window assumes after a silence made a healthy owner look slow for about 2 s, so concurrent reads were reconstructed. Its first reply now replaces that average.

**A bug that looked like a gain.** The losers of a hedge counted as abandoned, because callers cancel their context just after a read returns.

## When a reconstruction may replace a read

It costs 10 reads, so every rule that starts one can feed itself. Each row was a collapse in a simulation:

| First version | What happened | Now |
| --- | --- | --- |
| Hedges were free until 5 members stalled | At delays of 150 to 400 ms, hedges held the cluster there: a p50 of 0.8 s at a quarter of the peak, 4 s after the overload | *Busy*: most members queue for 100 ms |
| A hedge counted the wait in its own window | 9% of an overloaded cluster's work was hedges of calls that had not been sent | Under load, only the time at the peer counts |
| Busy members replaced every refusal | The backlog of 4 slow servers became 183 reconstructions at once | Replacements hold the budget while they run |
| 4 dead members and 1 congested one were an overload | Reads failed beside 4 members that had missed an epoch | Over 4 must be congested, and most must queue |
| A second coordinator needed only an idle majority | Beside 4 dead members it waits for the same slow sources. 3 of 12 runs with large photos failed other reads, and 0 of 12 without those hedges | It needs 10 members without a queue |
| The first member to return coordinated at once | It got the whole backlog of an outage, while the owners were about to reply: 17 to 191 later reads missed, and 0 afterwards | A return has all silent peers probed, and that peer waits 200 ms |

**A slow owner.** An average cannot say whether it has recovered, because nobody asks it any more. So one read at a time asks it beside a coordinator, and a reply clears the mark.
A canceled call raises the average by its whole wait. In the model, with 4 faulty members at 60% of the remaining capacity:

| Fault | p99, ms |
| --- | --- |
| Dead, cut off or paused | 25 to 36 |
| Disks with 10 reads/s: only bypassed while calls wait | 134 |
| The trial is hedged from its start | 84 |
| Also the whole wait as the sample | 50 |

So a slow owner fails no read, but is **still somewhat worse than a dead one**: each process must find it again, as an owner and as a source.

## The bad day

30 servers and the driver on 8 cores, 4,000 operations/s, 2 servers failed, 5% of the shards moved, data on a disk. "Before" is the parent commit, which has the new barrier and transport. p99 in ms:

| | Before | With the planner |
| --- | --- | --- |
| The second of the pause | 107, 121 | 12, 18, 10 |
| Worst 10 s, paused | 14, 26 | 20, 18, 18 |
| Worst 10 s, killed | 16, 21 | 40, 20, 22, 34, 16 |

The planner removes the spike of a pause, and **does not improve the worst 10 s**. A log of every read showed why:

- Three quarters of the slowest 1% are direct reads of healthy owners. They spend 17 of their 25 ms in the barrier. Only 15% are reconstructions, and 1% were hedged.
- Without jobs, and with the 2 servers down for good, the p99 is 7.5 ms.
- The slow reads come in bursts of 20 to 100 ms, on all volumes at once. In a profile of those bursts, 6.6 of 8 cores are busy, against 5.3.
  Most of the difference is multiplexed calls, journal polls, journal writes and the leader's orders. The jobs' own transfers do not rise. That points to epoch changes, but is no proof.

**Wrong guess:** that the reads wait for the write of their own volume's epoch. Every volume is slow in a burst.

**Earlier hedges do not help.** Each read of two runs drew one of three delays, so that all shared the noise:

| Hedge after | Hedges of 13,000 reads | p99, killed | p99, paused |
| --- | --- | --- | --- |
| The estimate, about 20 ms | 2, 13 | 16.4 | 18.4 |
| 8 ms | 30, 58 | 16.2 | 17.9 |
| 4 ms | 168, 195, most refused | 16.6 | 17.2 |

Settings that alternated every few seconds of one run showed no gain above the noise, in which two equal settings gave 12.5 and 21.7 ms:
a `maxEpochBacklog` of 5, 2 and 1 (26, 31 and 31 ms, and 45, 41 and 44 in a second run), earlier spare polls, and no spare polls. They are worth repeating on a quiet machine.

## Overload

Simulated, 14 servers, 4 times the closed-loop peak for 4 s, and then a quarter of it. One run each. The goodput includes the drain, and the barrier changed between the builds too.

| Readers | Goodput per server, before and now | Reads of the next 3 s that missed, before and now |
| --- | --- | --- |
| Clients | 201, 238 | 100, 0 |
| Servers | 129, 200 | 56, 0 |
| HTTP with failover, for 2 s; then half of the peak | 98, 128 | 217, 37 |
| 30 servers with 2 killed, at 8 times the normal rate; the next 6 s | 178, **125 to 143** | 1,661, 41 to 170 |

The last row is a loss. The likely cause is that every reader keeps a slot at every coordinator, so reconstructions take most of an overloaded cluster.

**The fake clock hides the reader's CPU.** With real processes at 4 times the peak, one Go client collapsed: it served 612 reads/s of a peak of 13,700, and had not recovered 5 s later.
Every excess read waited with a timer, a goroutine and surveys, and the deleted read slots had refused it in 50 µs. So `CheckBacklog` is a fifth mechanism. On 4 shared cores, one run each:

| | Peak, reads/s | In the overload | Recovery |
| --- | --- | --- | --- |
| f728bdf | 2,566 | 2,405 | 0.5 s |
| Refusal after the survey | 3,393 | 464 | 1.25 s |
| Refusal before the survey | 3,024 | 2,786 | 0.5 s |

With 6 reserved cores for the driver and 2 for the servers, it serves 10,958 of a peak of 12,619 and recovers in 0.25 s. f728bdf serves 4,512 of 5,090, and recovers in 0.5 s.

Two overloads **still collapse, in both builds**. The driver was saturated in all but one of these runs, so the cause is not established:

| | f728bdf | Now |
| --- | --- | --- |
| The same over HTTP: reads/s of the peak; recovery | 291 of 2,092; 4 s | 138 of 2,848; none within 5 s |
| The bad day with servers and driver on 2 shared cores: reads/s of 4,000 | 21 | 41 |

Start with the HTTP case. The driver used 36 ms of CPU per successful read, and the servers 0.3 ms. If replies that wait in a window make it open connections, servers must refuse earlier than at 1,024 reads.

## Not done

Fairness between HTTP clients (K15), and K18, K26 and K388. The pages of K11 and K150 say what remains of them.
