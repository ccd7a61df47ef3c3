# K973: a client with empty caches collapsed under its first lookups

**Symptom.** On the bad day with 1,000 processes, 18,612 of the 59,851 reads of the first 10 s failed, before any fault. The driver took 1,683 µs of CPU time per read, against 511 for f728bdf.

**Cause.** Until a reader has the whole map, each miss ran a search of its own, and nothing bounded their number. In f728bdf a queue of all routed reads had done so.
Its successor, `CheckBacklog`, looks at the window of a read's first server, and a read without a route has none. Once lookups were late, each search asked more servers, and
after 500 ms listed all servers several times. Then 1,000 readers reached their miss counts within 2 s, and all fetched the map.

In a collapse with 400 servers, listing servers was 15% of the driver's CPU time, surveys 12%, fetches of the map 9%, and garbage collection 18%.

**Fix.**

- At most 16 first searches run in a process. Further misses share the next lookup, so the lookups per read fall as the load rises: in the first 500 ms from 3,132 to 304.
- A search lists the servers of at most 4 caches, because a shared one may serve 1,000 clones.
- At most 4 clones fetch the map at a time. Each still fetches and decodes its own.

No other values were tried. With only the first and the third, a run at 7,000 reads/s still collapsed, and listing was still 14%. They were not measured singly otherwise.

1,000 cold readers for 7 s against one running cluster of 400 servers. All shared 10 cores of a noisy machine, with the files in memory. Each entry is one run: failed reads, and the highest median of a second.

| Reads/s | Before | After | Driver of f728bdf |
| --- | --- | --- | --- |
| 5,000 | 18,899; failed | 0; 155 ms | 0; 749 ms |
| 6,000 | 9,217; failed | 0; 75 ms | 0; 917 ms |
| 6,000, quieter | 1,727; 485 ms | 0; 24 ms | 0; 1,073 ms |
| 7,000, quieter | Not run | 0; 44 ms | 0; 602 ms |

**Wrong guesses.** That [K972](K972-traffic-started-with-a-backlog.md) was the whole cause. That false marks of unresponsive peers woke all waiting reads: a collapse had about 5 marks a second.

**Tests.** `TestMissesOfAnEmptyCacheShareTheLookupsOfASlowServer` and `TestClonesTakeTurnsToFetchTheMap` fail without their limits. The limit of caches has no test.
