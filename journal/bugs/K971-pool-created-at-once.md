# K971: the leader created the whole pool at once

**Symptom.** With 1,000 processes on a machine whose host withheld a third of the CPU time, the start took 170 s, and uploads then failed for 30 s with "has no upload permit".

**Cause.** The leader committed all missing writable volumes in one batch: 500 at a start, and again after `seal --all`. Each server then had about 90 new peers, and
sent about 400 polls. Where servers share processors, the polls and their dials passed the timeout of 1 s and were repeated. The masters were starved too, and
lost their leader several times. A new leader issues no permit until it has every inventory. The pool was a fan-out without a limit.

**Fix.** At most 32 volumes of the pool may wait for the catch-up of a log. One whose log lags for 10 s leaves the pool, so slow servers cannot stop the creation. No other value was tried.

500 servers on 16 cores of a noisy machine, of which other programs took 5 to 8, with the files in memory. One run each, with a log line per poll, until 40,000 photos were uploaded:

| Build | Start, s | Uploads, s | CPU, s | Polls | Failed polls | Exchanges of whole address books | Leaders | Volumes by then |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 21.1 | 14.7 | 371 | 345,328 | 87,024 | 31,589 | 3 | 307 |
| [K970](K970-address-book-traffic-at-a-start.md) alone | 20.9 | 14.0 | 338 | 308,669 | 96,930 | 12,131 | 2 | 250 |
| This fix alone | 20.5 | 21.5 | 370 | 117,164 | 2,010 | 42,758 | 4 | 133 |
| Both | 7.3 | 13.2 | 213 | 127,655 | 569 | 10,478 | 2 | 162 |

Either cause alone saturates the processors. An earlier pair of runs started in 22.2 s before, and in 7.7 s with both. The last two rows had not yet paid for the rest of their pool.

**Wrong guesses.**

- That the idle cost had grown since f728bdf. With 100 servers it is 0.95% of a core each, against 0.99%.
- That the read path had. At 6 reads/s per server, a read with its share of the idle cost takes 3.8 ms of CPU time, against 3.9.
- That f728bdf would do well on the same cores. With 300 servers it had 6 leaders within a minute of uploads, and this release 10 within 100 s.
- That timers dominate the idle cost. Rounding every wait of 100 ms or more to one grid took it from 0.84% to 0.73%, about the spread between runs, and was dropped.

**Tests.** `TestPoolGrowsOnlyAsNewVolumesCatchUp` fails without the limit. `TestLogsThatNeverCatchUpDoNotBlockNewVolumes` guards its risk.
