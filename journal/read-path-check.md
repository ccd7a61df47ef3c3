# An independent check of the planner, the transport and serving

A tester (a model) who wrote none of them read the code, and recorded about 290,000 reads on real processes: 3 masters, 14 to 20 servers, a gateway and Go clients,
each server in its own network namespace, at 30 to 1,000 reads/s on a noisy machine. Every read was checked for exact bytes, a false 404, a returned delete, success and the 2 s.

**Found.** [K730](bugs/K730-hung-disk-paused-the-server.md) and [K731](bugs/K731-canceled-replies-filled-a-slow-link.md), and a needless dial after a cancellation. No wrong answer, crash or data race.

| Faults, on 4 servers unless they affect all | Failed reads | Slowest read |
| --- | --- | --- |
| UDP dropped in mid-run, 50 or 80% lost, rate-limited, or passing only probes | 0 | 0.23 s |
| No UDP, beside 20% loss, stuttering, slow links or cuts | 0 | 0.90 s |
| A firewall loses its state, in front of clients or between servers, also with no UDP and 4 servers killed | 0 | 1.37 s |
| Slow or hung disks, 20% loss, slow links, lost large packets, flapping, only TCP dropped | 0 | 1.31 s |
| Photos of 2 KB to 40 MB, with kills, pauses, slow disks, loss and slow links | 0 | 0.96 s |
| IPv6 with an MTU of 1,280; a wildcard listener, a second address and an MTU of 576 | 0 | 0.58 s |
| A second key is added, signs, and is revoked | 0 | 0.60 s |
| 1,500 stalled HTTP clients | 0 | 0.15 s |
| A rolling upgrade from f728bdf with old and new clients and gateways, and 4 servers rolled back | 0 | 1.01 s |
| All servers restart on new addresses, 3 rounds | 1, of an idle client | 2.0 s |

A server whose UDP port was taken logged a warning, and served reads. [The manual](../docs/slow-requests.md) led from a gateway's request ID to the hung disk's directory in two searches.
A minute after 11 faults, the busiest server had 196 goroutines, against 169 before. Its descriptors rose from 186 to 305 while volumes were sealed, which was not analyzed.

## [K11](bugs/K11-reads-after-a-total-outage.md) is still open

Failed / slow reads with one seed, at 600 reads/s on 8 cores that were otherwise half idle. The clients share one process, which falls behind its schedule after an outage.

| All nodes were | f728bdf | Now |
| --- | --- | --- |
| Partitioned, 3 rounds | 825 / 640 | 51 / 70 |
| Paused, 2 rounds | 1 / 6 | 7 / 0 |

A repeat on a later commit gave 85 / 18 after 2 partitions, and none after 2 pauses. Another seed gave 119 / 112 after one partition, and 3 / 103 after one pause. In both versions, a read that spans the end of an outage took up to 6 s to fail.

## Changed tests

Three had become weaker, and were repaired. The test in which all members change their address had lost its concurrent reads. Epochs split 7 to 7 no longer made a reconstruction fail, so the test of coordinators without a sync had dropped that case; it now uses three epochs.
The bound on the requests of unreadable volumes also counted the reads that now succeed. The deleted overload test for 8 cores still passed, and its slots are gone.
The stalled `Sync` call of a bare quorum is now tested only with UDP. Without UDP it needs 7 members down, which exceeds the tolerance.

## Not tried

Distance, because this kernel has no `netem`. Over 1,024 open reads in one process beside a slow owner. The revocation of the key that signed the clients' tokens. A rollback of the masters. XFS.
With `-race`, a cluster with TLS overloaded 3 cores, so only one in clear text finished, and the race detector itself aborts in `admission.TestReconnectingStalledClientsFailNoOrdinaryRequest`.
