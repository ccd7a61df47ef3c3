# The test matrix and the whole-cluster simulation

The details as of commit f386137, which `test/README.md` leaves out. The code has the current ones.

## Healing

| Event | Tests |
| --- | --- |
| Servers are lost | `TestLostShardsReplicasAndMembersAreReplaced`, `TestVolumeHealsWhileFourMembersStayPaused` |
| A member sends heartbeats but is unusable | `TestSafetyUnreachableMembersAreReplaced`, `TestPartitionedMemberIsReplacedAndReturns`, `operations.TestServerWhoseCertificateExpiresIsReplaced`, `TestServerWithNoWritableDiskIsReplaced` |
| The leader is partitioned from servers that their peers reach | `TestPartitionedLeaderMakesNoServerUnusable` |
| A copy of a server starts while it is silent | `TestSafetyClonedServerGivesNoWrongAnswer` |
| A server is wiped | `TestDeletesSurviveWipedMembers` |
| A server joins, or is drained | `TestNewServersReceiveShards`, `TestDrainedServerCanBeRemoved` |
| A file is corrupt | `TestReadFindsCorruptionAndStartsItsRepair`, `TestBackgroundScrubRepairsUnreadFiles` |
| Disks are slow to persist new epochs | `TestReadsContinueWhileFiveMembersTakeSecondsToPersistAnEpoch`, `TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` |
| Directories are unmounted or left out, on any number of servers | `TestSafetyMissingMountsGiveNoWrongAnswer`, `TestVolumesReturnWithDirectoriesThatWereLeftOut`, `TestServerWritesNothingUnderTheMountPointOfItsOnlyDisk` |
| A disk is added, drained or replaced, or the log device is lost | `operations.TestDisksAreAddedDrainedAndReplacedWithoutARestart`, `operations.TestLogDirectoryIsAdoptedAndItsLossCostsNoUploadOrDelete` |
| A directory fails or hangs | `TestFailedDirectoryCostsOnlyItsOwnShards`, `TestHungDiskLeavesOtherDirectoriesInService` |
| A bit flips in a master's files | `TestSafetyOneBitInOneRaftLogLosesNoPhoto`, `consensus.TestFlippedBitInTheDatabaseIsHarmlessOrDetected` |
| Another cluster's master takes a master's address | `TestSafetyMasterOfAnotherClusterKeepsItsState` |
| Masters are lost, restored or replaced | `wholecluster.TestScenarios/masters-*` |
| A volume is retired while its replicas run elsewhere | `wholecluster.TestScenarios/permits-*` |
| The leader dies during a task | `TestTaskSurvivesAMasterFailover` |
| A volume is unreadable | `TestUnreadableVolumeDoesNotStarveReadableOnes` |
| Photos are deleted | `TestCompactionStartsAtTheGarbageThreshold`, `TestDeletedBytesAreErasedAtTheMaximumAge` |

## Failure classes

Users of similar stores have reported each of these. Every test ends with the same check. The disks must come to
hold exactly 14 intact shards or 3 logs per volume, and no obsolete file. Then every photo is read through a warm
Go client, a cold one and HTTP, and a sample through the CLI.

| | Failure | Test |
| --- | --- | --- |
| 1 | A data shard moves under warm caches | `TestReconstructionStopsAfterADataShardMoves` |
| 2 | 5 or more shards move at once | `TestReadsSucceedWhileManyShardsMoveAtOnce` |
| 3 | All 14 move, and the map stream is late | `TestOldMapsWorkWithoutTheMapStream` |
| 4 | Old addresses are silent or reassigned | `TestReadsSurviveSilentAndReassignedAddresses` |
| 5 | A delete reaches a former member | `TestFormerMemberNeverAcknowledgesADelete` |
| 6 | Members stop or are wiped after a delete | `TestDeletesSurviveStoppedMembers`, `TestDeletesSurviveWipedMembers` |
| 7 | A shard is repaired, moved away and moved back | `TestDeletesFollowAShardThatIsRepairedAndMovedBack` |
| 8 | Deletes race with a seal that loses a target | `TestDeletesDuringASealThatLosesATarget` |
| 9 | Power fails in a journal append | `TestTornJournalTailHidesNoLaterDelete`, `TestPowerLossAtEachStepOfADelete` |
| 10 | A shard of an abandoned seal returns | `TestInterruptedSealNeverMixesGenerations` |
| 11 | A participant dies in a seal, move, repair or compaction | `TestTaskSurvives*`, `TestPowerLossAtEachStepOfATask` |
| 12 | A replica restarts during a seal | `TestFreezeSurvivesReplicaRestarts` |
| 13 | Sizes at block boundaries, and 0 to 11 photos | `TestSealAtBlockBoundariesAndWithFewPhotos` |
| 14 | One of a move's two copies is lost | `TestLastCopyOfAnInterruptedMoveIsKept` |
| 15 | A repair is paused past all timeouts | `TestPausedRepairLeavesNoPartialShard` |
| 16 | A disk fills in a move, an upload or a journal append | `TestDiskFills*`, `TestFullDisksStillDeleteFenceAndDrop`, `TestDeleteFailsIfFiveJournalsCannotGrow` |
| 17 | Bytes flip in 1 to 5 shards | `TestCorruptionIsServedAroundAndRepaired`, `TestFiveCorruptShardsGiveAnExplicitError` |
| 18 | One member is killed and one paused, under load | `TestKilledAndPausedMembersLeaveMemoryBounded` |

## Whole-cluster simulation

`wholecluster` runs 3 real masters, 16 real servers with 2 disks each, and the real client under the fake clock of `testing/synctest`.
The servers' disks and the network are in memory. Each case is a process that starts from one disk image, with a sealed and a writable volume.

```sh
go test ./test/wholecluster                                                    # a sample of the sweep, and 100 seeds
go test ./test/wholecluster -timeout 0 -run TestSweep -sample-interval 1       # the full sweep
go test ./test/wholecluster -timeout 0 -run TestSeeds -seed-count 10000
scripts/simulation-coverage.sh                                                 # statement coverage; takes the same flags
```

The full sweep has about 28,000 cases. A case or a seed takes about 1.5 s of CPU time, measured on a loaded 32-core virtual machine.
The default run executes 89% of the statements of `server`, `master`, `rules` and `storage`.

`-parallel` sets the number of processes, and defaults to the number of cores. A seed fixes the faults, but not the order of goroutines, so repeat a failed case:

```sh
go test ./test/wholecluster -run 'TestSweep/^seal$/^EIO$/^sync-writable.shard.tmp-1$/^all$' -sample-interval 1 -repeat-count 20 -log-directory /tmp
go test ./test/wholecluster -run TestSeeds -first-seed 7 -seed-count 1 -repeat-count 20 -log-directory /tmp
```

### Faults

The sweep injects one fault into a start, upload, delete, seal, move, repair, compaction, scrub or salvage, into the addition, drain or replacement of a disk,
or into the adoption or use of a log directory. It then writes, restarts the
victims with or without a power loss, and waits for recovery. A run fails unless the fault fires in 95% of its cases; the others are listed as skipped.

| Fault | Where | On |
| --- | --- | --- |
| Each errno, once or from then on | Each call that the operation makes in 3 of 3 traces, up to its third repetition on one file | One server of each role, or every server |
| Power loss, clean or torn | Before each call that changes a disk | One server of each role, or all nodes at once |
| A flipped bit, a truncated or a removed file | Each region of each format | 1 to 16 servers, running or stopped |
| A lost, unmounted, rolled-back or cloned directory | The one with the volume's file, or both | The same |
| A flipped bit, a lost or a rolled-back directory | Samples of each file, and each byte at the start of a placement | 1 to 3 masters |

`TestFileFaults` puts a bad block, a flipped bit, a truncation or a hang into each kind of file, before a scrub and a restart.
`TestScenarios` runs directed cases, such as `-run TestScenarios/check-stop-with-an-empty-log`.

A random run combines these with operations, partitions, full disks, restarts and new addresses. One in three may exceed the tolerance. The runs `disks-N` add disk commands and log directories.

The simulated operator declares a recovery only if a majority of the masters has lost its directory, passes `--reclaim-id` only after it has destroyed a clone,
and `--accept-missing-directories` only after two faults of one server's disks.

### Checks

Photos are read all the time through a warm client, a cold one, HTTP, and RPCs to single servers.

| Violation | Checked |
| --- | --- |
| Wrong bytes, false "not found", returned delete | Always, except for the undetectable damage below |
| Failed read, or one over 2 s | While at most 4 servers are faulty, and a replica of the photo is not |
| No recovery: a missing, corrupt or obsolete file, or an unhealthy volume | After the faults end, if the lasting ones were within the tolerance |
| Erased last copy | Past the tolerance, before each further damage and after a salvage. 10 shards that decode the photo count as a copy |
| False health: `status` calls a volume healthy that serves no photo | Past the tolerance, after the faults end |

This damage leaves a state that a correct cluster could have had, and so cannot be detected:

- Each of the 3 logs returns to a state from before an upload. That photo may be "not found".
- The journals of more than 4 members return to a state from before a delete. That photo may be returned.

Not simulated: slow disks, wrong clocks, TLS, and failed calls or torn writes on the masters' disks, which are real files.
