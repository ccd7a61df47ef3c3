# K458: directories on one file system counted its capacity several times

**Found by** an independent tester (a model). A server with 12 directories on one file system got 39 shards, against a mean of 18.

**Cause.** `status` counted each file system once, but placement had its own sum.

**Fix.** Both use `protocol.SumRawSpace`. The tester's script now gives 21 against 20 (1 run).

**Test.** `registry.TestCapacityCountsASharedFileSystemOnce`.
