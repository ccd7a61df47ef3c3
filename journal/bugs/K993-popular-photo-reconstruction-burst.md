# K993: almost every member reconstructs a newly popular photo

**Found by** the full test suite. Fixed. It made `saturation.TestPopularPhotoThatExceedsItsOwnersLinkFailsNoRead` fail in about 1 run of 25.

**Symptom.** In the simulation, 2 of 30 servers are killed, and one reader starts 70 reads/s of a photo of 1.38 MB, whose owner has a link of 60 MB/s.
For up to 2 s, reads of other photos queue at the slow members. Their p99 over 4 s was 519 ms, against the test's limit of 500 ms. No read failed or took 2 s.

**Wrong guess.** We first suspected the commits since `e81ab1c`, where the suite had passed. The distribution is the same there.
The simulation's clock is deterministic, but the order of its goroutines is not.

**Cause.** A reader ranks the holders of a popular photo by their delay times its calls in flight. That prices a member without a copy like one that has it.
The calls that wait for a reconstruction raise the price of their coordinator, so the next read starts another one, which delays all of them.
The photo was reconstructed 8 to 12 times in 40 runs, although two copies can serve it. Each reconstruction reads 13.8 MB. Without other traffic, 17 of 30 runs had 5 to 8, and the others fewer.

**Options in the reader.** p99 of the other reads in that test, in ms:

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

A delay does not tell a reconstruction from a queue of replies. A review built a reader that adds one holder at a time, and the misses with 10 readers rose to 59 to 281.

**Fix.** A further copy costs one transfer in place of 10 ranges.

1. The reader keeps the coordinators of a popular photo in the order of their first requests, as a binary tree. Its request names the parent.
2. The coordinator calls `FetchCopy` there, which returns the cached record or joins its load. It verifies the record, and passes a read barrier of its own, because a copy proves nothing about deletes.
3. It reconstructs the photo if the parent has none, becomes unresponsive or takes 0.9 s, or once 5 reads wait for the copy.
4. A request for a range joins a running load of the whole record.

A server of 8072b2b refuses an unknown flag or field of a read, so the parent is a known source without an address, which it ignores.

The first two columns are from the tests' scenario, and the last from that of 10 readers, in 6 to 12 runs:

| Version | Reconstructions | p99 of other reads, ms | Failed or late reads with 10 readers |
| --- | --- | --- | --- |
| Before | 8 to 12 | 165 to 578 | 0 to 16 |
| All copy from one holder, on a pooled connection, until a reconstruction would be done | 1 to 11 | | 2 to 156 |
| The same on the multiplexer, for 0.9 s, with step 4 | 1 to 3 | 107 to 432 | 0 to 157 |
| Each copies from the one before | 1 to 3 | | 0 to 249 |
| A binary tree | | 124 to 228 | 0 to 186 |
| The tree, and 3 waiting reads end a copy | 2 to 8 | | 0 to 9 |
| **The tree, and 5 waiting reads (kept)** | 1 to 3 | 113 to 384 | 0 to 21 |

**Wrong guess: that a copy is always faster.** The holder of a popular photo is the one busy server, and its replies delay a copy by up to 0.6 s. A dial passes that queue three more times.
One slow holder that sent 11 copies at once brought back the original symptom, hence the tree. Under 300 reads/s each new holder saturates at once, and only parallel reconstructions make copies soon enough, hence step 3.

**Cost.** With 10 readers, the photo's p50 is 300 to 455 ms against 213 to 392, and the median run misses 4.5 reads against 3. A read whose parent has just hung waits for the silence timeout, usually 0.2 s, before its reconstruction.

**Real processes** were only checked, and not compared. With TLS, a dead owner and 24 reads in a closed loop on 3 cores, three runs made 4 to 7 copies and 5 to 19 reconstructions of the photo or its ranges.
No read was wrong or late, and none returned the photo after its delete.

**Tests.** `saturation.TestPopularPhotoIsReconstructedByFewMembers` was the expected failure. It and the intermittent test keep their limits and workloads, and passed 60 of 60 runs.
`photoservice.TestCopyIsNoReadBarrier` and the other tests of `copy_test.go` cover the steps.
