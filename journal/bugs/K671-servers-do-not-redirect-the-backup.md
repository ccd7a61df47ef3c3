# K671: a server did not redirect the backup's commands

**Trigger.** `backup --wait` reached a server: as its endpoint, or as the next address after the leader had died. It failed with "the node has no handler for method 101".
The test of a leader change had passed while a master happened to answer first.

**Fix.** Servers redirect the four methods of the backup, and `SetJobShare`, which had the same gap. Retrying every `unavailable` reply at the next address would have repeated real refusals until the timeout.

**Test.** `TestUnmountedBackupIsNotTakenForEmpty` sends all four through a server.
