# K974: a pause of half a second failed reads in a cluster with spare capacity

**Symptom.** On the bad day with 500 processes on a busy machine, 42 and 273 reads failed in two runs, in one burst each, with "over 1024 reads wait for replies".

**Cause.** `CheckBacklog` refused a read as soon as 1,024 others were open and its server's window had a queue. At 6,000 reads/s, any pause of 170 ms opens that many.
They would all have succeeded within 2 s. That those two bursts were pauses is inferred from their shape. A stopped driver gives the same error.

**Fix.** A backlog counts once it has lasted 1 s, or exceeds 8,192 reads. It ends when it has halved, so the refusals of a lasting overload start no new second. No other values were tried.

150 servers and the driver on 10 cores of a noisy machine, with the files in memory, in alternating runs. Failed reads:

| Load | Before | After |
| --- | --- | --- |
| 3,000 reads/s, driver stopped for 0.7 s | 179, 0, 480 | 0, 0, 0; slowest read 1.4 s |
| 6,000 reads/s, stopped for 0.4 s | 1,315 | 1 |
| The same, while the cores were saturated throughout | 8,464, 21,311 | 14,197, 13,907 |
| 20,000 reads/s from a driver with one core, of 140,000 | 134,694 | 133,241 |

**Cost.** A real overload queues up to 8 times as many reads in its first second. The third row is too noisy to show whether that hurts. The overload tests of `test/saturation` pass unchanged.

**Test.** `TestBacklogIsAnOverloadOnlyIfItLastsOrIsLong` covers the rule. No test pauses a client.
