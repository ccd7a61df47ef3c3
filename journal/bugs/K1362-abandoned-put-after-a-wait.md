# K1362: a put committed seconds after its client had disconnected

**Found by** an independent tester of the first fixes (a model). While a gateway's connections were busy, clients repeated their puts elsewhere and deleted the keys. 3 to 7 of 16 then returned.

**Cause.** On PostgreSQL the usual put was one statement that commits by itself, so the check of [K1320](K1320-resumed-gateway-deletes-newer-put.md) preceded it. We had taken that window for microseconds, but it included the wait for a connection.

**Fix.** Every write that a client can see runs in a transaction, and is checked after its last statement. Taking the connection first would have left the waits for a lock and in a pooler.

**Cost.** The commit of a new key takes 4 round trips instead of 1. An overwrite now continues in the same transaction, and takes 7 instead of 9. Locally a put takes 4.3 ms instead of 3.8, and 1,000 from 16 clients take 1.36 s instead of 1.10.

**Test.** `TestWriteOfAClientThatLeavesDuringALockWaitIsRolledBack`.
