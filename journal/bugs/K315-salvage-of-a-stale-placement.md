# K315: Masters on a backup fenced a volume from a stale placement

**Found by** the protocol simulation as a lead, and reproduced by a developer (a model). 6 slots had moved since the backup, and all current members were down.
`salvage` counted the 6 former members as live, committed the fence, and failed. The fence then superseded the real placement when its members returned.

**Cause.** The leader counted live members. Those had dropped their journals, so no report showed the newer epoch.

**Fix.** A salvage needs 6 live members that report a journal. Each epoch follows a quorum under the one before, so one of them would report a newer epoch if the record were more than one behind.
`retire --discard-unsalvaged` has no such condition, because it gives up the volume under any placement.

**Cost.** None. Such a salvage always failed after its fence.

**Test** that fails without the fix: `lifecycle.TestSalvageNeedsSixMembersThatReportAJournal`. On real processes, 0 of 8 photos were readable after the members returned, and 8 with the fix.
