# K381: a coordinator whose link carries only its polls adds 5 s to a delete

**Found by** an independent tester of request histories (a model). Beside 4 servers with slow, lossy or cut links, deletes took 5.0 to 9.3 s. All succeeded.

**Promise.** A coordinator that cannot reach the others adds up to 750 ms, or 5 s if its link fails during the delete. A cut link keeps that. A link that is slow, is lossy or drops
large packets can add the 5 s although its fault began earlier. With 4 of 14 links that dropped packets of over 1,400 bytes, deletes that started 3 and 6 s into the fault took 8.0 and 5.0 s.
With 4 servers cut from their peers in the same run, none took 4.5 s.

**Cause.** The coordinator checks its quorum with polls, which are small and pass. Its rounds are larger, and time out after 4.9 s. The caller waits for that, because the coordinator answers probes.

**What failed.** A second coordinator after 2.5 s was built for [K224](K224-slow-link-blames-the-volume.md) and left out. A caller cannot tell a bad link from a batch that waits for its turn,
so it doubles the load of a bulk delete ([K89](K89-bulk-delete-fails-reads.md)). It would not meet the 750 ms either, because a healthy coordinator takes 2 s beside a member that is down.

**A second attempt** used the TCP acknowledgement as the receipt of a round, because a slow disk does not delay it. A coordinator declined the delete once the rounds to 5 members
were unacknowledged after 400 ms, and its batch continued. An optional field allowed that for a caller's first 4 calls only.

Each row is one run per program, on 14 server processes and 4 shared cores. It has 150 HTTP deletes in 15 s, which start 3 s into the fault. A slow link drops what exceeds 60 kB/s of a server's requests to its peers.

| Fault | Over 5 s, before | After | Slowest, before | After | Failed, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 4 links drop packets of over 600 bytes | 1 | 0 | 5.7 s | 1.2 s | 0 | 0 |
| 4 links are slow | 16 | 0 | 12.0 s | 3.3 s | 0 | 0 |
| 4 links lose 30% of their packets | 0 | 0 | 1.8 s | 2.0 s | 0 | 0 |
| All links are slow | 41 | 17 | 14.9 s | 10.6 s | 0 | 10 |

With all links slow, `delete -` of 4,000 photos succeeded in 77 s before. With the attempt it failed after 84 s and 1,978 deletes. The likely cause is that up to 5 coordinators then repeat each batch on links that are full.
The attempt turns delays into failures, so it was left out.

**Not tried.** A limit on the share of a caller's batches that may be declined could keep the gain without that load.

A coordinator that is paused repeatedly delays deletes for another reason ([K410](K410-repeatedly-paused-coordinator.md)).

**Tests.** `saturation.TestDeletePassesACoordinatorWhoseLinkCarriesOnlyPolls` is the expected failure. `TestDeletePassesACoordinatorThatIsCutFromItsPeers` checks the promise for a cut link.

## Fixed by the read planner

A delete is hedged after 4 times the recent duration of a batch, between 60 and 450 ms. That became possible when deletes stopped waiting 2 s for leases.
Each ID costs 64 KiB of the one budget, which bounds the load that failed the second attempt. A batch of over 512 IDs is never hedged, and still waits 5 s. The case of all links slow was not repeated.
