# K995: a directory whose write ended late could be missing from the host's record

**Found by** the full test suite. **Fixed.** It lost nothing: such a directory refused to start alone, although it was current.

**Cause.** A directory's write that outlasted its caller started one update of the host's record, and did not wait for it. If an earlier update was running, it started none.
The next probe corrected the record, but a server that stopped first kept the old one.

**Fix.** The task now repeats the update until the record is current, and `Close` waits for the task. A hung state directory can thus delay a stop by up to 10 s.

**Test.** `datadir.TestRecordPassesAHungDirectoryAndRepeatsAFailedWrite` failed 12 of 2,000 runs before, and 0 of 10,000 after.
