# K1321: behind PgBouncer, the gateway read from a standby

**Found by** an independent tester of the clients (a model), in a switchover with `PAUSE` and `RESUME`. 150 of 150 keys gave 404 after their put, and were served after their delete.

**Cause.** The server was checked once per connection, and behind a pooler a connection outlives its server.

**Fix.** Every query and transaction carries the start time of the [verified](../s3-index-verification.md) server, and fails on any other. The probe of each second alone would leave a window, and refusing poolers would break installations that work.

**Cost.** A GET took 1.43 ms instead of 1.40. After a restart of the server, a request may give 503 before the next verification.

**Test.** `TestStandbyBehindAPoolerIsNotRead`, with PgBouncer.
