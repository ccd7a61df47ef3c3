# K1320: a resumed gateway ran an abandoned delete, and erased a later put

**Found by** an independent tester of the clients (a model), with two gateways behind nginx. One was paused, nginx repeated its deletes on the other, and the client put the keys again. After the resume, 7 or 8 of 16 were gone, although every request had succeeded.

**Cause.** Transactions ignore the request's cancellation, so that a disconnect does not close a database connection. Nothing looked at it before the commit.

**Fix.** Just before a commit, the gateway asks the kernel whether the client has closed the connection, and rolls back if so. The request's context would be too late: another goroutine has yet to read the end of the stream.
The transaction holds its locks by then, so a pause after the check lets no later write of the key pass.

**Limits.** The close must have reached the gateway's machine. The first fix left out the single statements: see [K1362](K1362-abandoned-put-after-a-wait.md).

**Cost.** One system call per write. A client that closes its sending side before the response gets 503.

**Test.** `TestAPI/*/abandoned_delete`.
