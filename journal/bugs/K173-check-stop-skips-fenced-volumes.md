# K173: `check-stop` allowed the stop of a server with photos that no salvage had read

**Found by** reading the code (a model), and reproduced on real processes. A salvage lost 16 of 31 photos, and a server returned with a shard that made them decodable. `check-stop` printed SAFE for it.

**Cause.** The check skipped every volume that is salvaging, salvaged or retired.

**Fix.** Such a volume makes a stop unsafe if the server has a shard or a nonempty log that its salvage record does not cover, unless a salvage has saved every photo.
While it is salvaging, every member is needed for its journal. A retired volume ignores the servers that are down, whose last reports would stay for good.

**Cost.** Those servers are UNSAFE until a further `salvage` or `retire --discard-unsalvaged`.

**Tests.** `wholecluster.TestScenarios/check-stop-after-a-partial-salvage` fails without the fix. `lifecycle.TestStopOfAServerWithUnsalvagedFilesIsUnsafe` covers each state. On real processes, the volume is listed until the second salvage.
