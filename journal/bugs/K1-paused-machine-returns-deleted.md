# K1: a paused virtual machine with a gateway and a server returned deleted photos

Found by the project's safety review. In a QEMU guest that was paused during a delete and then cut off, the gateway returned 12 of 12 deleted photos.

**Cause.** A server answered under a lease that its own clocks and the caller's wall time showed to be current. The pause stopped all three.

**Fix.** Every read and every page of a listing waits for 9 grants to polls that were sent after it arrived. Sequence numbers order those, and no clock.
Servers ignore `Bellstore-Time` and the time in the requests of older clients. Grants no longer carry a wall time.
`HEAD`, 304, the coordinators' caches and shared reconstructions all follow the same check in `findRecord`. A reconstruction without a lease asks 10 journals itself.
Only uploads still reuse a lease. Deletes wait as before, because servers of 9004693 rely on that until they are upgraded.
A server with over 64 peers and few reads polled failed peers only every 30 s, even for a waiting read. A read now resumes those polls
(`lease.TestReadRetriesFailingPeersOnAServerThatRenewsNoLeases`).

**Cost.** Each read waits for one or two more round trips, and causes up to 9 polls, which concurrent reads share. A lease no longer covers a short loss of the quorum.

**Tests.** `product.TestEveryInterfaceSyncsBeforeItAnswers` counted no sync on any of its 7 paths before the fix. `journalsync.TestLeaseServesNoReadAfterASuspend`
stops a server's clock. The simulation's reads have no time at all, and its planted bug "a read ignores the lease" is found.

**Rerun.** The QEMU script with `--partition`: 12 of 12 returned by 9004693, and 0 of 12 with the fix.
