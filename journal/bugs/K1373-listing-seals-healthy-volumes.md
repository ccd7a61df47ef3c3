# K1373: listings beside uploads sealed healthy volumes

**Found by** an independent tester of the fix of [K1007](K1007-replica-restored-with-its-memory.md) (a model), on real processes. 100 listings beside 500 uploads/s sealed up to 3 of 7 volumes early.

**Cause.** A log asked for a seal when a peer had a requested needle that it lacked, on the wrong guess that nobody knows the ID of an upload in progress. A listing does, and reads it for its size.

**Fix.** The log asks only if the needle is still missing, and not deleted, 30 s later.

**Test.** `replica.TestUploadInProgressSealsNoVolume`.
