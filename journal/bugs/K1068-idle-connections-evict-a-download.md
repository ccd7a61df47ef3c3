# K1068: new idle connections evicted a running download

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** With an open-file limit of 1,024, 500 silent connections per second ended a download after 2.4 s, beside about 500 idle connections.

**Cause.** Any connection under 2 s old outranked any request, so that stalled requests could not lock out handshakes. Nothing told a stalled request from a running one.

**Fix.** Each connection [records its progress](../connection-memory.md). The order of eviction is now: idle for over 2 s; requests without progress for 2 s, if requests hold over a quarter of the descriptors; other idle connections; other requests.
A keep-alive connection that was just used now counts as new, too.

**Cost.** One read of the clock for each write of 16 KiB or more.

**Tests.** `transport.TestNewIdleConnectionsEvictNoRunningDownload`.
