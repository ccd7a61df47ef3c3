# K1025: a refused start turned the other gateways' 503 into 404

**Found by** an independent tester of the clients (a model). PostgreSQL returned empty, and one gateway restarted and exited as documented. Another then gave 404 for 50 of 50 keys, and acknowledged a delete that the real database later undid.

**Cause.** Opening the index created its tables, before the guard of [K565](K565-gateway-takes-missing-index-for-new.md) decided. Reads and deletes never checked which index they used.

**Fix.** Opening creates nothing, not even SQLite's file. Every connection is [verified](../s3-index-verification.md). A new index has a random ID, because a gateway on a new host can still create one for the same cluster.
The host's record holds the IDs that it has served, so a restart refuses that index too.

**Cost.** After a real loss, each host needs `--previous-index-is-lost` once, and not only the first.

**Tests.** `TestEmptiedDatabaseIsNeverServed`, `TestSQLiteStopsWhenItsFileIsReplaced` and `TestRecovery/missing_index`.
