# K942: A server that could not start showed as "no heartbeat"

**Found by** a developer (a model), from a lead. A server that retries its start on a read-only disk [reports that](K503-unreported-start-failures.md) to the leader. Only an event named the directory, so `status` suggested a dead machine.

**Fix.** The reason of a down server names the directory while those reports arrive.

**Test.** `registry.TestReasonOfADownServerNamesTheDirectoryThatFailsItsStart` failed before.
