# Verdicts on the possible losses and wrong answers of f728bdf

Each entry had been seen once, or only by reading. Most of those that anyone tried to reproduce were real, so a lead of this kind is worth a test at once.

| Lead | Verdict | Evidence |
| --- | --- | --- |
| A second group of masters supersedes a fence, and a later retirement trusts its salvage records | Real, fixed | [K490](bugs/K490-records-of-a-superseded-fence.md) |
| Only the leader checks `RetiredEpoch` | Fixed: servers check it | `dropcheck.TestSalvageRecordReleasesFilesOnlyUnderALaterRetirementOfItsFence` |
| Replicas of 9004693 ignore a seal mark | Removed with the marks | [upload-permits](upload-permits.md) |
| A late contradiction does not undo a confirmation of the volumes | Fixed | `scheduler.TestLateAddressBookWithUnknownServersEndsTheConfirmation` |
| A server without a usable directory counts as merely down | Fixed for a new address and a hung start. One that reaches no leader is a stated limit | [K503](bugs/K503-unreported-start-failures.md) |
| A read-only disk that becomes writable displaces its running copy | Real, fixed | [K442](bugs/K442-originals-displace-their-copies.md) |
| `check-stop` requires 9 peers, not 10 shards, and ignores cut links | Fixed | [failure-tolerance](failure-tolerance.md) |
| A superseded server resumes at a tolerance of 0 or -1, or overwrites its original's peers | Removed with the automatic reclaim | [K442](bugs/K442-originals-displace-their-copies.md) |
| `isDecodable` ignores a shard whose I/O mark is pending | Fixed | `dropcheck.TestFileIsErasedOnlyWithItsEvidence` |
| The I/O mark fails if the last block is unreadable | Real on ext4 and XFS, fixed | `shardstore.TestShardWithAnUnreadableLastBlockDoesNotCountAfterARestart` |
| A salvage record of 9004693 keeps its wider meaning | Removed with its method. A discard that is already stored keeps its meaning | `filedrop.TestPartialRecordOfAnEarlierReleaseCoversNoLog` |
| Masters without their log forget servers with unsalvaged photos | Real, fixed | [K443](bugs/K443-drain-after-a-lost-log.md) |
| Four entries on servers without a cluster ID, and on provisional IDs | Removed: neither exists | [configured-cluster-id](configured-cluster-id.md) |
| An encode reads an older volume with the same ID | Fixed | `lifecycle.TestVolumeThatMayShareItsIDReadsNoOtherGeneration` |
| Another server's subdirectory through FUSE or NFS | Fixed; no real NFS view was tried | [K502](bugs/K502-subdirectory-of-another-server.md) |
| A lazy unmount over an old copy | Real, fixed | [K501](bugs/K501-lazy-unmount-over-an-old-copy.md) |
| A leader with a fast clock ends the wait for a late replica | Fixed | [K491](bugs/K491-fast-clock-ends-the-wait-for-a-replica.md) |
| Reused inode numbers exchange the IDs of equal files | Removed: no inode is read | [manifest-keys](manifest-keys.md) |
| An import stops comparing after 8 equal photos | Removed: it takes no sample | `bulk.TestImportComparesEachChangedURLUnlessItsParameterIsIgnored` |
| Salvage records merge by union | Fixed | `filedrop.TestDirectoryThatMissedASalvageCoversNoFileAgain` |
| `check-stop` says SAFE for a last log after `acknowledge` | Fixed, with a test of the planner only | `lifecycle.TestStopOfAnAcknowledgedLogWaitsForANewCheck` |
| The salvage script has no `pipefail` | Real, fixed | `bulk.TestSalvageScriptRetiresOnlyAfterEveryPhotoHasANewID` |
