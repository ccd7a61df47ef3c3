# K1048: `status` blamed an intact disk for a refused start

**Found by** an independent tester of the operator's work (a model). A server that had lost its log directory and the host's state needed `--accept-missing-directories`. `status` named its first data directory as out of service.

**Cause.** The report of a failed start had only that path, and the leader had one text for it.

**Fix.** The report has the server's error, and `status` prints it. Without one, as from 8072b2b or just after a change of leader, the text names no directory.

**Cost.** None.

**Test.** `TestReasonOfADownServerIsTheErrorOfItsStart`.
