# K415: `check-stop` and `status` forgot a returned server with unsalvaged photos once it stopped

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A server returned with unsalvaged photos of a retired volume, and stopped again. `check-stop` printed SAFE for it, and for the holder of the sixth-last journal.
After the documented replacement of that disk, 7 or 8 recoverable photos were lost. If the server had been drained before, its row said `drained`, and `status` was HEALTHY without it.

**Cause.** Only the drain read the list of returned servers that [K385](K385-drain-of-an-absent-salvage-source.md) added. The others used the reports of running servers.

**Fix.** `check-stop` applies the drain's rule. A listed server is never shown as drained, and its volume stays in `status`.

**Cost.** `status` stays UNREADABLE while that server is down, until a salvage or `retire --discard-unsalvaged`.

**Tests** that failed before: `lifecycle.TestReturnedServerWithUnsalvagedPhotosStillCountsAfterItStops` and `scheduler.TestDrainedServerThatReturnsWithUnsalvagedPhotosIsNotShownAsDrained`.
The tester's three cases pass on real processes.
