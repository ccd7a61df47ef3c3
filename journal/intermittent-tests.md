# Tests that failed now and then, or were loosened

A test that fails at random can refuse any change. This page has the cause of each such test of 8072b2b, and a review of the fault tests that later changes replaced.

## Failures

| Test | Cause | Result |
| --- | --- | --- |
| `TestReadsSucceedBehindTheBacklogOfAStallOfAllServers` | The product: [K1400](bugs/K1400-reconstructions-after-a-stall.md) | Unchanged, and passed 60 runs |
| `TestPopularPhotoThatExceedsItsOwnersLinkFailsNoRead` | The product: [K993](bugs/K993-popular-photo-reconstruction-burst.md) | Unchanged, and passed 60 runs |
| `TestPartitionedLeaderMakesNoServerUnusable` | The product: [K1401](bugs/K1401-short-pause-of-the-leader.md) | Unchanged |
| `TestListOmitsCanceledUploads…` | The test. Its 85,000 raw uploads took the permitted answer `overloaded` for a failure. Pausing the nodes for 0.7 s showed it | It cancels and repeats a refused upload, as the client does, and passed with those pauses. The listing must still be exact |
| `TestSyncCheckSharesItsSyncsBetweenVolumes` | The test. It counts the syncs that datagrams finish before a TCP poll returns, on the real clock: once 70 against 64 | The same limit under the fake clock |
| `TestRollbacksUnderLoadLoseNoUpload` | Not found. With `-race` and poisoned buffers it takes 10 s on 3 cores. With a sixth of one core, 4 runs passed in 142 to 170 s, and 2 were stopped at 170 s | Unchanged. The two timeouts were seen at a load average above 100 |

Repeats under load had not reproduced the third and the fourth. Stopping their processes for less than a second did so within a few runs.

## Planted disk bugs

Repeats of a case share one image, so `TestSweepFindsEachDiskBug` must find each bug in every image. Each of the 10 was found in 12 of 12 new images, with one run of each case where the test makes three.
`unmount/stopped/five` showed its bug in 1 of 3 images, and `flip-log-first-salt` in none. Their siblings `ten` and `flip-log-first-id` showed it in all 3.

## Loosened tests

| Test | Verdict |
| --- | --- |
| `TestFiveCorruptShardsGiveAnExplicitError` | Replaced by a stricter one. The five errors had one offset and canceled in some decodes, so a damaged photo could succeed at any retry, and had 3 s for that. They now have five offsets: each damaged photo must fail, and no success may take over 2 s |
| "burst of TLS connections" | It opens 666 connections, which with their reads take 1.6 s of CPU. The earlier case stays, under a name that fits it |
| `TestCPUOverloadWithFailover…` | **Still 9% looser** at 4 times the peak. [The old limit is not attainable](last-changes-check.md#changed-tests) while each waiting client costs a connection, so it needs a limit on accepts |
| `TestConcurrentCallsShareOneConnection` | As strict. It hides only the kernel's count of lost packets, after which calls use the pool by design |
| The HTTP filter's test | As strict. A request that races with the end of the previous one skips the filter, and still passes the handler's admission |

## Tests replaced with the rules for duplicates and logs

A reviewer (a model) who wrote none of them compared each with [the design](duplicates-in-a-partition.md).

| Tests | Verdict |
| --- | --- |
| `TestPausedPeersDelayAtMostOneRead`, `runReadsOfSevenSlots` | With 7 to 9 members they required reads for at most 2 s of the contact's 3. `TestReadQuorumNeedsContactWithAFullQuorum` now requires one just before its end |
| The mutations of the upload mark | One rule left the simulation, and the two places that now store the mark had no mutation. Both are planted in `TestSweepFindsEachDiskBug` |
| `TestReadsAvoidSlowPeers…`, `TestRestartOrLossBetweenRounds…` | As strict: they bound the renewals, and assert what the exception relies on |
| `TestBareReadQuorumSyncsOverALossyLink`, `runPeersTwoEpochsBehind` | As strict: they still have no spare member, now of 10 |
| `TestDatagramsDoNotHideThatAPeerRefusesTCP` | A read no longer needs the refusing peer, but the last assertion proves that its datagrams arrived |
| `TestReadsOfUnreadableVolumesStopRequesting…` | The reads of live owners fail by design. Its other two bounds are equal or lower |
| The tolerance's oracle, `uploadWithCutRacks` | They follow the quorum of 10 exactly |
| The simulation's mutations without the timed rules | Stricter: each other rule must hold without a clock |
| `TestRestoredReplicaDeniesNoPhotoOfAnother` | It accepts a complete listing that lacks a photo when a replica was restored with its memory and both others are down. That is three faulty replicas, and the guarantees name it |
