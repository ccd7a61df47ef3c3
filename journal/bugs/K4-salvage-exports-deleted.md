# K4: Salvage saved deleted photos

**Found by** the project's own review, and shown on real processes by an independent tester (a model). 4 members missed a delete.
Of the other 10, 8 were lost and 2 came back from backups, or without their journal and `expected`. `salvage` saved the photo and exited with 0.

**Cause.** An old or recreated journal counted among the 6 intact ones.

**Fix.** Nothing on a disk shows that it has returned to an earlier state, so the burden of proof is reversed. A journal counts if its process has had a
lease, and so has merged a quorum since it opened the disk, or if an earlier salvage has accepted it. With 10 live members all intact journals count, as for a read.
Otherwise `salvage` names the restarted members and saves nothing, until the operator passes `--trust-restarted-members`. A repeat also removes the files of
an earlier run for which it finds tombstones; it had left them for the upload.

Two kinds of evidence were rejected without building, because their absence proves nothing. The leader's count of tombstones lags behind the deletes,
and ends with its term. A comparison of a disk's last boot with the peers' address books misses a snapshot of a running server.

**Cost.** After a restart of most survivors, such as a power loss, a salvage needs the flag. With the flag and a false statement, it can still save a deleted photo.

**Tests.** `TestSalvageSavesNoDeletedPhotoFromMembersOnBackups` fails without the fix. `TestRestartedMembersCountOnlyInAQuorumOrIfTrusted` covers the counts.
`TestSealedVolumeIsSalvagedAndRetired` relied on 4 restarted members, so it now requires the refusal, and then passes the flag.

The tester's script now passes for both faults: `salvage` exits with 1 and saves nothing.
