# K731: canceled replies filled a client's slow link

**Trigger.** A Go client behind a shaped link read photos of 50 KB to 2 MB in a closed loop. It got as little as 40% of the goodput of f728bdf, and single reads took up to 30 s.

**Cause.** A canceled pooled call [keeps its connection](../connection-model.md) by receiving the rest of its reply, up to 516 KiB. On a full link most reads are hedged,
and the planner cancels the surplus attempts to free that link. They now ran to their end, which made further reads late.

| Mbit/s of photos, 2 or 3 runs each on a noisy machine | 10 Mbit/s, 4 reads | 10 Mbit/s, 16 reads | 50 Mbit/s, 64 reads |
| --- | --- | --- | --- |
| f728bdf | 7.6 to 8.6 | 7.3 to 8.2 | 46.4 to 46.8 |
| Before the fix | 6.2 to 7.0 | 3.0 to 3.9 | 33.1 to 41.8 |
| Without the planner's trials (a wrong guess, 1 run) | 7.3 | 7.1 | 36.0 |
| Only replies of up to 16 KiB are received (1 run) | 8.0 | 7.9 | 43.8 |
| **A body of over 64 KiB gets 100 ms** | 6.3 to 7.7 | 7.4 to 8.3 | 42.2 to 45.8 |

The limit is a time and not a size, so that a fast link still keeps its connections. A peer's estimated rate would not do: a new client has no sample until its first slow body.
50 ms failed the test in which a link of 80 Mbit/s keeps its connection.

**What remains.** With 64 reads on 50 Mbit/s, where a read takes up to 12 s, about 1 in 100 fails with a retryable error, and none did with f728bdf. Hedges are also more frequent there.
A read now ends after 2.9 s without a byte, which packet loss on the full link can cause. With 256 reads on 200 Mbit/s, both versions refuse a quarter.

**Test.** `transport.TestCanceledReplyDoesNotOccupyASlowLink`.

## Fixed

A queue of 20 ms, which loses many packets, reproduced the failures. [Resumable ranges](../resumable-ranges.md#a-full-link) removed the waste, and a deadline that follows the process's own link the failures:
none of 414 reads in 3 runs. The test is `router.TestOversubscribedLinkFailsNoRead`.
