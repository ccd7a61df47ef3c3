# K267: deletes in volumes with a quorum failed beside volumes without one

**Found by** an independent tester of deletes (a model). 4 servers were dead, and one of a fifth server's two disks was frozen. While a caller repeated its deletes in the
volumes of that disk, 6 and 4 of 150 deletes in the other volumes got 503. The fix of K147 caused it.

**Cause.** A coordinator records stalls per server. While its window held only batches for the frozen disk, that server confirmed nothing, so the waiting batches of
all its volumes failed without having been sent.

**Fix.** A member that refuses a round reports whether it has several directories, of which one is neither failed nor stalled. That ends its stall, as a confirmation does.
The tester's script then failed none of 150.

**Cost.** One optional field, which members of earlier versions do not set. Beside such a server, batches waited in order until the fix of [K269](K269-deletes-wait-behind-hung-disks.md):
in that run, deletes with a quorum took up to 10 s, and a batch over 249 volumes without one failed after 12 s.

**Test.** `journalsync.TestHungDirectoryFailsNoWaitingDeleteInAnotherDirectory`.
