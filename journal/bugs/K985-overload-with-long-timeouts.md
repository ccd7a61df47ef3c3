# K985: an overload by HTTP clients with long timeouts starts with seconds of almost no goodput

**Found by** an independent tester (a model). **Open.** It came with the fix of [K890](K890-https-burst-is-refused.md), whose runs had clients with a timeout of 450 ms.

**Symptom.** Clients with a timeout of 2 s and no retry read photos of 100 KB from one server for 7 s, in an open loop. 18 nodes share 2 cores, and serve about 2,000 reads/s over HTTPS.
The entry server alternated between two builds. Reads count for the second of their start.

| Load | Build | Reads that succeeded within 2 s | Worst second | Timeouts |
| --- | --- | --- | --- | --- |
| 3,000/s, HTTPS | `e81ab1c` | 11,740 and 14,313 | 1,175 and 1,519 | 0 |
| | `9ce76df` | 8,178 and 10,927 | 47 and 11 | 1,019 and 2,146 |
| 8,000/s, clear text | `e81ab1c` | 15,962, 17,724 and 17,985 | 1,478, 1,489 and 1,608 | 0 |
| | `9ce76df` | 15,868, 16,942 and 16,252 | 0, 460 and 254 | 125, 887 and 1,077 |

The dip lasted 2 to 3 s. In the runs that outlasted it, the goodput then returned under the same load.
In the model of one CPU, 5 s at 3 times the peak of 952 reads/s give 22 reads/s, against 813 with `e81ab1c`. There the goodput returns after 7 s.

**Probable cause,** not traced. The shedding waits for a missed deadline, here 2 s. Each read that waits until then costs a new connection, and in the model those alone saturate the CPU.
`mustShedRead` then refuses every read for up to 2 s, while the sockets hold the backlog.

**Options.** None was tried. An earlier trigger refuses the bursts of K890 again.

**Test.** `admission.TestOverloadWithLongTimeoutsKeepsHalfOfTheGoodput` is the expected failure.
