# K71: a server that started with one hung directory never joined

**Found by** an independent tester of the storage path (a model). After 240 s the server was neither ready nor live, although its 2 other directories worked.

**Cause.** The start did most of its I/O outside the watchdog of the directory: the state files, the listings, and the journals, logs and shard headers.

**Fix.** All of it now runs under that watchdog, and so does the scrub of logs and shards. For the scan of a log, whose length has no bound, each single call is timed.

**Cost.** Such a server joins after the minute that takes a directory out of service.

**Tests.** `datadir.TestOpenLeavesOutADirectoryThatHangsAtAnyCall` and `wholecluster.TestFileFaults/hang`.
On real processes, the server of the original case is ready after 63 s, and the cluster is healthy.
