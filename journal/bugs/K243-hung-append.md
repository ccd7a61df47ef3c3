# K243: An append that hung in one log never failed its directory

**Found by** a tester (a model) by reading, and reproduced in a unit test. While the probes passed, the directory stayed in service, and the log refused uploads and listings.

**Cause.** Appends used the file without the watchdog of its directory.

**Fix.** Each call of an append or a checkpoint runs under that watchdog, as those of journals and state files already did.

**Cost.** One timer per call. A single write or sync of a log that takes 60 s fails its directory.

**Test.** `replica.TestHungAppendTakesItsDirectoryOutOfService`.
