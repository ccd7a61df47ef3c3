# K1382: the covered time passed mirrored uploads that the copied log lacked

**Found by** an independent tester of the fixes to the recoveries (a model).

**Trigger.** The primary of a writable mirror was paused for 6 s, while the other replicas followed the peer. A backup job read its log before that was filled. A restore lacked 10 to 28 of 140 covered uploads.

**Cause.** The backup took one caught-up log for complete. That holds only at the origin, where an upload needs all three.

**Fix.** A log that another replica reports as partial does not count, and a mirror without a whole, live log keeps its time. A job of a mirror covers only the time of the reports that it was planned from, because a log may have become partial since.

**Cost.** The time of a mirror is about a heartbeat older.

**Tests.** `backupsync.TestJobOfAMirrorReadsNoPartialLog`.
