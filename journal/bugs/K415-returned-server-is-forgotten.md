# K415: `check-stop` and `status` forgot a returned server with unsalvaged photos once it stopped

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A server returned with unsalvaged photos of a retired volume, and stopped again. `check-stop` printed SAFE for it, and for the holder of the sixth-last journal.
After the documented replacement of that disk, 7 or 8 recoverable photos were lost. If the server had been drained before, its row said `drained`, and `status` was HEALTHY without it.

**Cause.** Only the drain read the list of returned servers that [K385](K385-drain-of-an-absent-salvage-source.md) added. The others used the reports of running servers.

**Fix.** `check-stop` applies the drain's rule. A listed server stays in `status`, and is never shown as drained. So the verdict is DEGRADED while it is down.

**A regression,** which another tester (a model) found. At first the volume stayed in `status` as unreadable too. But the list is only an upper bound: it also keeps a server that has dropped its files
and has a failed directory, and it returns with a backup of the masters. That part was undone, so the volume shows only while such a server runs.

**Cost.** In those two cases `check-stop` is UNSAFE for that server, as its drain already failed. A restart without the failed directory, or `retire --discard-unsalvaged`, ends that.

**Tests** that failed before: `lifecycle.TestReturnedServerWithUnsalvagedPhotosStillCountsAfterItStops` and `scheduler.TestDrainedServerThatReturnsWithUnsalvagedPhotosIsNotShownAsDrained`.
The tester's three cases pass on real processes.
