# K300: the backlog of a client that lacks CPU time sustains itself

**Found by** a developer (a model) while checking the fixes of K17. With 14 servers and the load on 3 cores, 4 servers were killed for 10 s.
In some runs, reads kept failing long after their restart. It was taken for a regression since 18102f9, but that build shows it too.

**Cause.** The loop is in the Go client. With the load on separate cores, the misses of that fault ended within 3 s of the restart.

1. A client's read gave up its slot after 100 ms, so that slow servers cannot occupy all slots. In a client that waits for its CPU, every read takes
   that long. Admission then bounded nothing, and about 2,000 reads waited for congestion windows, with 2 or 3 goroutines each.
2. Each waiting read ranked its 14 members again every 25 to 100 ms. That was 9,000 decisions per second for 1,000 reads, and over half of the client's CPU time.
3. The client's own delay counted as that of the servers, and shrank their windows. So the backlog stayed, although the same load needs about two thirds of the cores.

Handshakes and reconstructions did not keep it going: in a failing second after the restart, there were about 20 new connections and 15 reconstructions.

**Fix,** for the first cause. The limit of 100 ms does not apply while the volume has a quorum, and at least 8 of its members are silent or have calls that wait for their congestion windows.
A read then keeps its slot as it would in a server, and the excess waits for admission or is refused. Beside 4 faulty members, that takes full windows at 4 healthy ones, which late timers alone do not cause.
The windows drain once admission bounds the reads, which ends the rule.

**Result.** 14 servers with TLS and a reconstruction cache of 4 MiB, and 4 clients in one process, all on 3 cores. 1,000 reads/s of 50 to 600 KB.
The machine was busy, so two builds ran side by side.

| Build | Failed / slow reads of the 20,000 after the restart | End of the misses, after the restart | Failed reads of the whole run |
| --- | --- | --- | --- |
| 4cc7046 | 4,521 / 4,010, 2,572 / 2,245, 5,436 / 4,166 | 19 s, 18 s, and not within the 20 s | 9,625, 8,079, 8,962 |
| The fix | 159 / 591, 1,659 / 267, 1,582 / 1,186 | 7, 8 and 6 s | 3,130, 5,283, 4,166 |

The cases that undid the first attempt, and two more of that tester, are no worse:

| Reader, and fault of 4 of 14 servers | Failed reads, 4cc7046 | The fix |
| --- | --- | --- |
| A client beside 4 busy goroutines; a delay of 90 ms | 0 and 0 of 19,600 | 0 and 0 |
| The same client; disks with 10 reads/s | 777 and 1,255 of 12,000 | 861 and 822 |
| A gateway with a timer slack of 50 ms; the same disks | 0 and 0 of 10,800 | 0 and 0 |
| A client with a quota of 0.6 cores; the same disks | 2,822 of 12,000 | 2,601 |
| A client beside 2 busy goroutines; a delay of 300 ms | 3 to 249 of 16,000 in 10 runs, median 39 | 12 to 198 in 8 runs, median 72 |

In two more runs of the last row, a counter showed that at most 5 members were ever silent or congested, so the rule did not apply.
Plain load, 4 killed or paused servers, 7 or 14 distant servers, aborted HTTP reads, and an overload of a client that ends, were no worse in one run each.

**Cost.** During such a backlog, more reads are refused on arrival, including those for the members that are not congested.

**Still open.** The cores need seconds to work off the backlog, and the other two causes remain. In a cluster of many more servers than a client has slots, the windows may never fill, so the rule may not apply. That was not measured.
A threshold of 5 congested members ended the misses after 2 to 6 s in 4 runs. It was left out, because one healthy member beside 4 slow ones reached it.

## The first attempt

This was 46d953d, which was undone. The client measured how late its timers fire, and a read kept its slot in proportion to that.
The time for which a decision stays valid grew with the number of waiting operations, up to 450 ms.

**Result,** in the same scenario. The table counts reads that started after the restart.

| Build | Failed / slow reads of 20,000 | End of the misses, after the restart |
| --- | --- | --- |
| 9004693, whose reads wait for no sync | 787 / 1,374, 840 / 363, 3,541 / 1,710 | 4, 3 and 7 s |
| 18102f9 | 5,936 / 4,560, 7,979 / 5,430, 5,208 / 4,270 | 18 s, or not within the 20 s |
| 941f6c2 | 8,323 / 5,110, 11,347 / 5,685, 7,795 / 5,874 | Not within the 20 s |
| The attempt | 2,375 / 1,464, 1,682 / 237, 1,508 / 366 | 14, 4 and 5 s |

So the loop was much weaker, although the cores still needed seconds to work off the backlog.
In shorter runs, fewer decisions alone did not end the overload. The slots alone failed 4,607 and 5,506 reads in all, against 2,771 and 3,956 with both.

Plain load, 4 killed or paused servers, 7 servers 40 ms away, aborted reads, and overloads of clients and of HTTP that end, showed no change beyond the noise.
With those distant servers and a client that lacked CPU time, 4,878 and 6,231 of 10,000 reads failed before, and 2,495 and 2,713 with the attempt.

**Not reproduced.** The first report also had restarted servers that took over 30 s to become ready. Polled from a separate process, none took over 3.1 s, even with all 14 restarted on 2 cores.

**Why it was undone.** Late timers do not show that reads wait for the CPU. An independent tester of the read path (a model) found that the attempt failed reads beside 4 slow servers, which 941f6c2 serves:

| Reader, and fault of 4 of 14 servers | Failed reads, 941f6c2 | The attempt |
| --- | --- | --- |
| A client beside 4 busy goroutines; a delay of 90 ms | 0 and 0 of 19,600 | 4,542 and 5,721 |
| The same client; disks with 10 reads/s | 233 and 254 of 12,000 | 4,838 and 4,329 |
| A gateway with a timer slack of 50 ms; the same disks | 0 of 10,800 | 3,737 |

Those are within the tolerance, while the backlog needs saturated cores. The rarer decisions were undone too, because they do not end the overload alone.
In one run of the history checker on 4 cores, the attempt failed 20 reads, and 941f6c2 615.

## Tests

`router.TestLateReadsOfAClientKeepTheirSlotsOnlyInABacklog` fails without the fix.
`attempt.TestBacklogRepeatsFewDecisionsAndStillProbes` is the expected failure. It shows the second cause.

## Fixed by the read planner

The slots and their yielding are gone, so the windows bound the reads whatever makes them late. A waiting read decides at most 5 times in 2 s, because the peer table repeats the probes
(`attempt.TestBacklogRepeatsFewDecisionsAndStillProbes`). The scenario on real processes was not repeated.
