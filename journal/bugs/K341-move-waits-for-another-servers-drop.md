# K341: A finished move failed because an earlier member kept a file

**Found by** a developer (a model), from a lead. A former member could not unlink its shard. Each later `move --wait` in that volume moved its shard, and failed after 31 s.

**Cause.** The intent of a move did not record its source, so it waited for the drops of all former members.

**Fix.** The commit of the move records the source, and only that server's drop counts. On real processes, with an immutable shard file, the move then succeeded in 1 s.
An independent tester (a model) then saw a failed move name the former member instead of its source. The wait reason now prefers the source.

**Cost.** None. The field exists, and a move that an earlier release has committed waits as before.

**Tests.** `lifecycle.TestMoveWaitsOnlyForTheDropOnItsOwnSource` and `TestWaitReasonNamesTheSourceOfAMoveAmongServersWithObsoleteFiles`.
