# K269: Deletes with a quorum time out behind volumes on hung disks

**Open. Found by** an independent tester of deletes (a model). 11 of 14 servers each had one of two disks frozen, and a batch covered about 460 volumes without a quorum.
About half of the deletes in the other volumes got 503 after 30 s. Before the batch, none failed.

**Cause,** from the code and not traced in that run. A coordinator records stalls per server, and since [K267](K267-stall-of-one-disk-fails-other-deletes.md) a server with a working directory has none. So the batches wait in order.

**Not tried,** for lack of time: a stall per volume, which the members would report.

**Test.** `lease.TestVolumesOnHungDisksOfWorkingServersDoNotDelayOtherDeletes` is the expected failure.
