# K244: A hung state directory of the host blocked a start

**Found by** a tester (a model) by reading, and reproduced in a unit test.

**Cause.** The read of the host's copy of `expected` had no timeout.

**Fix.** After 60 s it counts as a failed read: the server warns, and starts. [K337](K337-hung-state-directory-fails-data-disks.md) covers its other calls.

**Cost.** That start lacks the evidence of [K2](K2-alternating-directories.md), as after an I/O error.

**Test.** `datadir.TestOpenContinuesWithoutAHostThatHangs`.
