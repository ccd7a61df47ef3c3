# K1200: the backup took a replaced log of the same length for the copied one

**Found by** an independent tester of the backup (a model), by reading. Nobody has shown it on real processes.

**Trigger.** The copied log has a needle that no other replica has, because its upload failed. The log is lost, and catches up without that needle. One more upload then gives it the copied length.
The covered time passes that upload, and the backup lacks it until the volume's next change. The tester supposed that a power loss suffices, but a log counts only synced needles.

**Cause.** The leader compared only the server and the needle count.

**Fix.** It compares the log's boot ID too, which changes with each start and each replacement.

**Cost.** A restart of a server starts one job for each writable volume whose log was copied from it. Those jobs write no segment.

**Tests.** `backupsync.TestIsCopied`.
