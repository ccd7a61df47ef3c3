# K380: a delete took 5 s if its coordinator's disk hung for reads too

**Found by** an independent tester of request histories (a model). 4 of 14 disks hung for reads and writes, and the indexes were not cached. 66 deletes took 5.0 to 5.7 s, and not 2 s.

**Cause.** The coordinator asked other members for a photo only after its own index lookup had failed, and a read that has reached the device never fails.
The caller tried the next coordinator after the 3 s of the existence check. A large batch also ran into that timeout while the I/O scheduler refused each of its lookups after 500 ms.

**Fix.** Once a local lookup has taken 600 ms, or the scheduler has refused one because the disk completes nothing, the coordinator also asks the other members for the rest of the batch.
The local lookups continue, and the first conclusive result counts. A disk that is only busy serves or refuses a lookup sooner, so it causes no such request ([K89](K89-bulk-delete-fails-reads.md)).

| The tester's script at 30 deletes/s, 1,425 deletes on 3 cores | Before | After |
| --- | --- | --- |
| Over 3 s | 44 | 0 |
| Slowest | 5.6 s | 2.8 s |

At its own 60 deletes/s, which keep those cores 78% busy, the slowest took 3.2 and 4.4 s in two runs. Beside 4 disks with 10 reads/s, the slowest of over 3,000 took 2.2 s before and after.

**Cost.** At most one more search among the members for each ID of such a batch. The delete still waits the 600 ms, and 1,000 IDs beside 3 more hung disks up to 1.4 s in the simulation.
A photo that is absent from an incomplete index still waits for the next coordinator.

**Tests.** `photoservice.TestCoordinatorWithAHungDiskAsksOtherMembers` fails without the fix. `TestBusyDiskAddsNoLookupsOnOtherMembers` and
`TestCoordinatorWaitsForItsSlowDiskIfNoOtherIndexAnswers` check what must not change.
