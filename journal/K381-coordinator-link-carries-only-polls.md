# K381: a coordinator whose link carries only its polls adds 5 s to a delete

**Found by** an independent tester of request histories (a model). **Still open.** Beside 4 servers with slow, lossy or cut links, deletes took 5.0 to 9.3 s. All succeeded.

**Promise.** A coordinator that cannot reach the others adds up to 750 ms, or 5 s if its link fails during the delete. A cut link keeps that. A link that is slow, is lossy or drops
large packets can add the 5 s although its fault began earlier. With 4 of 14 links that dropped packets of over 1,400 bytes, deletes that started 3 and 6 s into the fault took 8.0 and 5.0 s.
With 4 servers cut from their peers in the same run, none took 4.5 s.

**Cause.** The coordinator checks its quorum with polls, which are small and pass. Its rounds are larger, and time out after 4.9 s. The caller waits for that, because the coordinator answers probes.

**What failed.** A second coordinator after 2.5 s was built for [K224](K224-slow-link-blames-the-volume.md) and left out. A caller cannot tell a bad link from a batch that waits for its turn,
so it doubles the load of a bulk delete ([K89](K89-bulk-delete-fails-reads.md)). It would not meet the 750 ms either, because a healthy coordinator takes 2 s beside a member that is down.

**Not tried.** A coordinator could give up once 5 rounds are 750 ms late, but slow disks look the same until the members report a stall, after about 3.5 s. An immediate receipt for each round would tell the two apart,
and needs a change of the protocol.

**Tests.** `saturation.TestDeletePassesACoordinatorWhoseLinkCarriesOnlyPolls` is the expected failure. `TestDeletePassesACoordinatorThatIsCutFromItsPeers` checks the promise for a cut link.
