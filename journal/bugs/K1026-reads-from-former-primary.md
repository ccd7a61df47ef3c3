# K1026: a gateway read from a former primary

**Found by** an independent tester of the clients (a model), in a switchover that restarted the former primary as read-only. 20 of 20 acknowledged keys gave 404, although the URL had `target_session_attrs=read-write`.

**Cause.** pgx implements that parameter in `ValidateConnect`, which our check of durability replaced. Ours accepted a read-only server.

**Fix.** Both checks run. Ours refuses a read-only server without any parameter, and is [repeated each second](../s3-index-verification.md), so it also sees a reload.

**Cost.** A read-only database serves no reads.

**Test.** `TestFormerPrimaryIsSkipped`.
