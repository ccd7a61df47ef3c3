# K60: Ctrl-C during a restore stored duplicates

**Found by** an independent tester of the data tools (a model). Each interrupt left about 7 unrecorded copies.

**Cause.** The reader of the pipe ended too, and SIGPIPE killed `put` before it recorded the uploads in flight.

**Fix.** `put` ignores SIGPIPE, so the failed write starts its orderly stop. SIGHUP, as from a lost terminal, starts it too, unless `nohup` has disabled it.

**Cost.** None.

**Tests** that fail without the fix: `TestPutRecordsEveryUploadWhenItsOutputIsClosed`.

The tester's script now passes: 800 photos are stored for 800 files after 3 interrupts.
