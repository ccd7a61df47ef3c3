# K247: A server reported its own drop of a log as damage

**Found by** a tester (a model), who saw "log has been removed or replaced" just after a drop.

**Cause.** A header check ran between the removal of the file and the close of the log.

**Fix.** The check ignores the absence of a file that is being dropped.

**Test.** `replica.TestLogThatIsBeingDroppedIsNotDamaged`.
