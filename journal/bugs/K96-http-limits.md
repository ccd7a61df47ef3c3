# K96: Two HTTP limits differed from the manual

**Found by** an independent tester of load and limits (a model).

**Symptom.** A header of up to 36 KiB got 200 instead of 431. A download at 1.1 times the minimum rate was closed after 1 MB.

**Cause.** net/http admits 4 KiB past `MaxHeaderBytes`, and up to 4 KiB more on a reused connection. Each 512 KiB write had its own minute, but socket buffers admit bytes in bursts, so some writes take longer than the average.

**Fix.** `limitHeaderSize` measures the parsed header. Subtracting 4 KiB would have left reused connections inexact. A write now also gets the time that the previous one left unused, up to a minute. So a client that stalls after a fast start is closed after up to 2 minutes instead of 1; under memory pressure it is evicted as before.

**Test.** `httpapi.TestHeaderLimitIsExactOnNewAndReusedConnections` and `TestDownloadIsClosedOnlyBelowTheMinimumRate` fail without the fix. Both of the tester's scripts pass.
