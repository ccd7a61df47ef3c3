# K1004: three duplicates behind a partition returned deleted photos

**Found by** an independent tester of the core (a model), on real processes.

A partition cut off 7 of 14 servers, and 3 of them were started on the other side from copies of their disks. 10 s after their deletes, 48 and 51 of 100 photos got 200 on the isolated side.

**Cause.** A read needs 7 slots, and 4 members that missed the delete plus 3 duplicates are 7. The guarantees excluded a second duplicate; the brief does not.

**Fix.** A read quorum needs recent contact with 10 slots, and a later boot waits for such contacts to expire before it confirms a delete. [The design](../duplicates-in-a-partition.md) has the options, the cost and the limit of any protocol.
The tester's case now gives 503 for 100 of 100 photos.

**Tests.** `readbarrier.TestDuplicatesInAPartitionReturnNoDeletedPhoto`, and the others of `contact_test.go`.
