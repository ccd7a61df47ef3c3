# K581: `drain --cancel` reported success for a server that stayed drained

**Found by** a tester (a model), during a rolling upgrade.

**Cause.** A drained server returns to service under a new ID. The leader waited 5 s for that, and then replied with success whatever had happened. A server of f728bdf never takes a new ID, and neither does one that cannot store it.

**Fix.** The command fails if the server is live and still has its removed ID. The request stays pending, so the server takes its new ID after the upgrade.
A check of the server's release was rejected, because it would miss the other causes. For a stopped server the command still succeeds, and takes effect at its start.

**Test.** `scheduler.TestCancellationOfAFinishedDrainFailsUntilTheServerHasANewID` failed before.
