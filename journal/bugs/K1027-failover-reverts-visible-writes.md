# K1027: a failover to the synchronous standby reverted visible writes

**Found by** an independent tester of the clients (a model). The standby was away for 12 s, and was then promoted. 8 of 8 objects returned after reads had given 404, and an acknowledged bucket was lost.

**Cause.** After our timeout pgx sent a cancel request, and PostgreSQL makes a commit visible when its wait for the standby is canceled. A repeated `CreateBucket` then wrote nothing, and so did not wait.

**Fix.** The gateway sends no cancel request. A restart of the primary reveals such commits too, so a connection is used only after a commit of its own has reached the standby.
[The design](../s3-index-verification.md) has the rest, and what PostgreSQL cannot give.

**Cost.** Reads give 503 from 5 s after the loss of the last synchronous standby, and no gateway starts until it returns.

**Tests.** `TestTimeoutRevealsNoCommitThatTheStandbyLacks` and `TestVisibleCommitThatTheStandbyLacksIsNotServed`.
