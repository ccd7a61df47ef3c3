# K38: one unreadable sector cost a whole log at the next start

**Found by** an independent tester of the storage path (a model). A scrub replaced the needle under a bad sector, and the cluster was healthy.
After the loss of the other replicas and a restart, the volume was sealed with 0 of 76 photos.

**Cause.** `needlelog.Open` failed at its first read error, and the scrub left the sector in the file without requesting a seal.

**Fix.** Logs and journals are read around their bad blocks. A log with one requests a seal. So does a log with a needle that no peer could
replace, which also reports itself as damaged. If the checkpoint does not account for the block, the log is marked and is not written to.
Two faults of the same kind were fixed too. A bad block late in a large needle closed the connection of a seal, which took it for a network failure.
A journal stayed intact if the unreadable block lay after its stored synced size, which is only a lower bound.

**Cost.** A volume is sealed early, and a replica reads each needle once before it sends it to a seal or a catch-up.

**Tests.** `needlelog.TestUnreadableBlockCostsOnlyItsNeedles`, `replica.TestFetchOfALargeNeedleWithABadBlockFailsAsCorrupt`,
`tombstone.TestUnreadableBlockDamagesAJournalAndCostsOnlyItsRecords`, and `wholecluster.TestFileFaults`, which damages the start, middle and end of each kind of file.
On real processes, the original case keeps 74 of 74 photos. With no scrub before the other replicas are lost, 83 of 84 survive on ext4 and 88 of 89 on XFS.
