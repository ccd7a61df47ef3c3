# K993: almost every member reconstructs a newly popular photo

**Found by** the full test suite. **Open.** It makes `saturation.TestPopularPhotoThatExceedsItsOwnersLinkFailsNoRead` fail in about 1 run of 25.

**Symptom.** In the simulation, 2 of 30 servers are killed, and one reader starts 70 reads/s of a photo of 1.38 MB, whose owner has a link of 60 MB/s.
For up to 2 s, reads of other photos queue at the slow members. Their p99 over 4 s was 519 ms, against the test's limit of 500 ms. No read failed or took 2 s.

**Wrong guess.** We first suspected the commits since `e81ab1c`, where the suite had passed. The distribution is the same there.
The simulation's clock is deterministic, but the order of its goroutines is not.

**Cause.** A reader ranks the holders of a popular photo by their delay times its calls in flight. That prices a member without a copy like one that has it.
The calls that wait for a reconstruction raise the price of their coordinator, so the next read starts another one, which delays all of them.
The photo was reconstructed 8 to 12 times in 40 runs, although two copies can serve it. Each reconstruction reads 13.8 MB. Without other traffic, 17 of 30 runs had 5 to 8, and the others fewer.

**Options.** p99 of the other reads in that test, in ms:

| Version | Runs | Least | Median | Greatest | Runs over 500 |
| --- | --- | --- | --- | --- | --- |
| `e81ab1c` | 60 | 165 | 324 | 578 | 2 |
| `9ce76df` | 60 | 192 | 310 | 565 | 3 |
| A: hedges keep the firm order of a popular photo's first attempts | 8 | 235 | 317 | 457 | 0 |
| B: a coordinator's delay counts once, not per call | 24 | 137 | 218 | 482 | 0 |
| A and B | 60 | 145 | 224 | 404 | 0 |

A and B together pass the test, and one pair of runs of a shortened `viral-photo` workload on real processes showed no difference. We rejected them, because they harm a photo that needs many copies.
With 300 reads/s of the photo from 10 readers, and 55 other reads/s per server, 6 simulated runs each gave:

| Version | Photo's p50, ms | Failed or late reads of all photos |
| --- | --- | --- |
| Unchanged | 227 to 326 | 1, 0, 8, 7, 0, 8 |
| A and B | 415 to 773 | 30, 53, 92, 2, 60, 39 |

A delay does not tell a reconstruction from a queue of replies. Not tried: a reader that remembers which members have sent the photo, and adds one holder at a time.

**Test.** `saturation.TestPopularPhotoIsReconstructedByFewMembers` is the expected failure. The intermittent test keeps its limits and its workload.
