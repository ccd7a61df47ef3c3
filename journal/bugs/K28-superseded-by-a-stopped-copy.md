# K28: A server ID stays unusable after its copy stops

**Found by** the project's own review of [boots](../identity.md).

**Symptom.** The original stayed superseded until an operator restarted it.

**Cause.** It never checked its successor, because two processes that cannot reach each other would take turns.

**Fix.** It has its peers probe the successor. If 9 have failed and none has succeeded for 15 s, it starts a new boot in the same process.
That alone [caused false 404s](K117-original-replaces-a-paused-copy.md), so the leader must also confirm that no volume needs the successor's disks.

**Cost.** Up to 14 probes a second while a server is superseded. A successor that is down for over 15 s loses the ID to a forgotten original.

**Test.** The scenario `successor-stops` of `wholecluster.TestScenarios`, which first requires that a broken link between the two changes nothing.

The automatic reclaim, with these checks and their tests, was deleted with [K442](K442-originals-displace-their-copies.md).
