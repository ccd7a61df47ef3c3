# K1450: a failover left a gap in the index's archive, and overwritten keys again had no version

**Found by** an independent tester of the second fixes (a model). The primary died with one unarchived segment, and the site was lost later. The recovery ended at the gap, and 50 of 50 overwritten keys gave 500.

**Cause.** The fix of [K1360](K1360-archive-ends-before-covered-time.md) took an archived segment as proof of all earlier ones. A standby with `archive_mode = on` never archives what it has received, and no counter shows the gap.

**Fix.** On any timeline but the first, the gateway trusts the archive only with `archive_mode = always`. Otherwise it retains overwritten photos, and logs the remedy. The manual prescribes that mode.

| Option | Verdict |
| --- | --- |
| Only prescribe the mode | The usual setting would still lose keys silently |
| Wait for a base backup on the new timeline | `last_archived_wal` shows one only until the next segment, so a gateway can miss it |
| Read the archive | The gateway has no access to it |

**Limit.** The gateway cannot see whether the base backup preceded a change to `always`.

**Cost.** With `on`, overwritten bytes stay after a failover or a recovery until the operator changes the mode, which needs a restart.

**Test.** `TestArchiveOfAPromotedStandbyRequiresArchiveModeAlways`.
