# Check of the last changes

An independent tester (a model), who wrote none of the store, reviewed `e81ab1c..9ce76df` and ran `9ce76df` on 6 cores of a busy machine.
**No request lost data or got a wrong answer.** The HTTP shedding has two open bugs: [K985](bugs/K985-overload-with-long-timeouts.md), which these changes made worse, and [K986](bugs/K986-short-timeouts-after-a-stall.md).

## Runs

| Run | Result |
| --- | --- |
| The [release check](release-check.md) | All 7 parts pass. The rolling upgrade from f728bdf with TLS failed none of 4,191 operations of the Go client |
| The [history checker](final-audit.md): 12 rounds, 48,109 reads, 3,158 uploads, 1,906 deletes | No loss or wrong answer. During a total power loss, 71 reads took 4 to 6 s to fail. After a restart of all nodes, 1 read took 2.1 s. Both are [K11](bugs/K11-reads-after-a-total-outage.md) |
| The same with nodes and clients built with `-race`: 8 rounds of outages, pauses and bad links, 19,348 reads | No data race, loss or wrong answer. The detector saturated the cores, so its 1,946 failed or late operations do not describe a normal build |
| Tests with `-race`: transport, peer table, router, gossip, admission | One race in a test, now fixed. `admission.TestReconnectingStalledClientsFailNoOrdinaryRequest` crashes the detector's runtime, also at `e81ab1c` |
| No master, and 14 of 15 servers restart on new ports | All 1,200 reads through 3 servers succeeded, from 0.5 s after the start |
| A new cluster of 90 servers on 3 cores | All 45 volumes accepted uploads at a check about 10 s after the start |
| 1,500 new TLS connections/s beside 400 reads/s, with and without the ALPN name `bellstore-node` | No read failed |
| 4,000 for 3 s, which overloads the node; one run each | Of the ordinary reads, 1,601 failed with the name and 1,013 without. With it, the node recovered about 1 s later. Any client can offer the name, and so avoid the pacing |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestCPUOverloadWithFailover...` | **Was looser** at all three rates. The old limit is restored at 1.25 and 2 times the peak. At 4 times, its 3,643 reads exceed the 3,533 that are attainable if no burst may be refused. That limit rose from 3,180 to 3,321, and the model serves 3,361, so it **stays 9% looser** |
| K11's expected failure, 20 ms | Accepted: closing the bug now needs more. No test pins the gain at 10 ms, where 8 runs missed 1 to 84 reads |
| `TestProbeRateOfAnOldMarkFollowsDemand` | As strict: exact counts of the new backoff, and one more assertion |
| `TestUnresponsiveServersStartAnEarlyBootstrap...` | **Was looser**: it did not bound the number of repetitions. It now pins the time of each |
| The large photo's hedges, the congestion collapse, the shards of b3288a9 | Stricter |
| The burst of TLS connections, and the HTTPS model | The same load and limits, without the count of opening connections, which is deleted with its own test |
| bellbench's samples (K972) | Accepted. The times of faults, the seeds and the limits are the same. `hottest` selects its nodes 200 ms earlier. Results from before and after the change need the same driver to be comparable |
| `TestReturnsOfManyPeersShareTheirNotifications` | Fails without its change: 50 notifications instead of 1 |
| `TestCanceledMultiplexedTransferKeepsItsReceivedBytes` | Fails without its change |

Two tests failed at random, and keep their assertions. `TestConcurrentCallsShareOneConnection` did in 4 of 200 runs on saturated cores, and in 3 of 200 at `e81ab1c`; it now hides the kernel's loss counter, and passed 200.
The test of the HTTP filter now waits for an idle connection. No second person has checked those two changes.

## Not checked

K920, K940, K960, K973 and K974 were only read, and ran under the checker's general faults; their own scenarios were not repeated. Gossip was not tried beyond 20 servers without masters, where its rate limit applies.
