# K335: a hung `sendfile` stopped the accept loop

**Found by** reading the code (a model), and reproduced on real processes. With one `sendfile` delayed by 40 s and the connection limit reached, `/healthz` gave no answer in 8 s.

**Cause.** Closing a socket waits for its running system calls. The accept loop closed evicted connections itself, and a shutdown did so with the set's mutex held.

**Fix.** An eviction closes in the background. A shutdown closes outside the mutex, and waits at most 1 s for that.

**Cost.** An evicted connection keeps its descriptor until its call returns.

**Test.** `transport.TestBlockedCloseStopsNeitherAnEvictionNorAShutdown` failed before. On real processes, `/healthz` answers at once.
