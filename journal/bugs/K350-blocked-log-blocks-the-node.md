# K350: A blocked standard error blocked the node

**Found by** an independent tester of the operator's tools (a model). The leader's file system was frozen, and its standard error was a file on it.
After 70 s it still led, every upload got 503, and a lost shard was not rebuilt. With the log on another disk, it stepped down as K75 intends.
A stalled reader of a pipe had the same result on healthy disks, because the scheduler logs within its cycle.

**Cause.** Every log call wrote to standard error and waited. Raft logs a failed commit before it steps down, so its main loop blocked while its heartbeats continued.
A full pipe could block any other code that logs, in servers and gateways too.

**Fix.** A node's log call waits for at most 100 ms. While that write is blocked, later lines are queued without a wait. Beyond 4,096 they are dropped, and a line reports their number.
A writer that is always asynchronous was rejected, because it loses the last lines before a crash.

A second tester (a model) showed that a node with a fatal error still did not exit, because its error message blocked. That message now gets 1 s.

**Cost.** Lines that are still queued when the process ends are lost.

**Tests.** `cli.TestBlockedStandardErrorDoesNotBlockANode` and `TestNodeWithAnErrorExitsAlthoughStandardErrorIsBlocked` deadlock without the fix. In both cases on real processes, uploads now succeed and the shard is rebuilt.
