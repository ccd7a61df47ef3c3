# K1061: pending multiplexed calls exhausted the memory of a server or a master

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** 14 connections without a token, each with 1,000 unread lookups of 16 KB, took a node past 1 GiB.

**Cause.** Only the number of calls was bounded, at 16,384. Each held its stack, its message and its response while it waited for the connection.

**Fix.** Each call is charged to [the account of each connection](../connection-memory.md) before its message is read: 32 KiB and 32 times the message. Untrusted connections together run 8,192 calls in goroutines, so that small calls meet backpressure before an eviction.
The script, whose lookups now exceed their limit, reaches 176 MiB.

**Cost.** Half as many waiting calls of clients run at once. Beyond that number, each connection still runs 16.

**Tests.** `transport.TestConnectionIsChargedForWhatItHoldsUntilItEnds` and `TestShortMemoryEvictsTheLargestHoldersAndNoOtherCaller`.
