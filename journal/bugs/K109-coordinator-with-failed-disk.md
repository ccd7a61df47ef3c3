# K109: two coordinators with failed disks failed every delete of a volume

Found by two independent testers, of the core and of request histories (models). After a new epoch, each delete failed after 10 s beside 12 healthy members. With one failed disk it took 7 s.

**Cause.** A coordinator counted a reply with a newer placement only after it had persisted that placement, so it never restarted under the new epoch.
A hung write also held the replies of other volumes. The caller tried only two coordinators.

**Fix.** The placement is committed, so the delete follows it at once, and the write happens afterwards, under the bounds of a poll's writes. The caller tries [at least 5 coordinators](K23-writes-beside-faulty-servers.md).

**Cost.** None.

**Test.** `journalsync.TestCoordinatorWithoutADiskFollowsANewEpoch` timed out before the fix, with a failed disk and with a hung one.

**Rerun.** Both testers' scripts, with failed and with frozen disks: every delete succeeds within 2.1 s.
