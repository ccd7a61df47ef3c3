# K1030: with a distant PostgreSQL, batch deletes failed and the queue never drained

**Found by** an independent tester of the clients (a model), with a round trip of 12 ms. `DeleteObjects` of 1,000 keys always gave 503, and a deleted photo stayed readable for 30 to 49 s.

**Cause.** One or two statements per row, in a transaction of 10 s. Committing and abandoning a write's attempts, and aborting a bucket's uploads, had the same loop.
A listing took one query for each common prefix with several keys.

**Fix.** Each such statement takes its rows as one JSON parameter, which both databases can expand. On PostgreSQL it becomes `= ANY(ARRAY(...))`, which is an index condition whatever the statistics say.
A listing there seeks past common prefixes in a recursive query. At 50 ms the batch succeeds, the queue drains, and a photo is gone after 0.4 s.

**Cost.** Locally, 1,000 keys take 75 ms instead of 140 on PostgreSQL, and 36 instead of 61 on SQLite. A single delete takes 2.2 ms instead of 1.4, and 1.6 instead of 1.1, with the other fixes of this round.
`ListMultipartUploads` still takes a query for each common prefix with several uploads.

**Test.** `TestNoOperationTakesARoundTripPerRow` counts the messages through a proxy with 50 ms.
