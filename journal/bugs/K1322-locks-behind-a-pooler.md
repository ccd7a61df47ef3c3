# K1322: behind PgBouncer, a paused gateway kept its row locks

**Found by** an independent tester of the clients (a model). Puts of the locked keys through another gateway gave 503 for the whole run of 48 s.

**Cause.** `idle_in_transaction_session_timeout` was a start-up parameter, which PgBouncer must be told to ignore.

**Fix.** Each transaction sets its timeouts itself.

**Cost.** One round trip per transaction: an overwrite took 5.0 ms instead of 4.4, with the other fixes of this round.

**Test.** `TestPausedGatewayLosesItsLocksBehindAPooler`.
