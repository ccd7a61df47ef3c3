# K141: an append hid the truncation of a log

**Found by** an independent tester of the fixes to the storage path (a model). Two logs were truncated during uploads. `status` said HEALTHY and `check-stop` SAFE for the third, whose loss cost 22 of 140 photos. A second run lost 21.

**Cause.** The check of K37 compared sizes every 2 s. An append in between restored the size and left a hole.

**Fix.** Each write first compares the size with its offset, and marks the needles in between as damaged. If an append in progress has lost bytes, the log fails.

**Cost.** One `fstat` per batch of appends. [K330](K330-truncation-during-an-append.md) covers a truncation between that call and the write.

**Tests.** `needlelog.TestAppendDoesNotHideATruncation` and `TestTruncatedUnsyncedFrameIsNotCommittedWithALaterOne` failed before.

**Reran** `log_faults.py truncate_under_uploads`: 140 of 140 photos were read.
