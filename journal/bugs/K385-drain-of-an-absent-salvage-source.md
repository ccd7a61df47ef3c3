# K385: A drain succeeded for a stopped or unreachable server whose files the next salvage needed

**Found by** an independent tester of the operator's tools (a model). A server returned with unsalvaged photos of a retired volume. That server, or the holder of the sixth-last journal,
was stopped or `unreachable`, and `drain --wait` succeeded. After its disk was erased, the photos were lost.

**Cause.** A drain had an intent for a fenced volume only if the server was live. So [K312's](K312-drain-of-a-needed-journal.md) rule did not apply to the others, and neither did the refusal for salvaging and salvaged volumes.

**Fix.** One rule, `MayHoldSalvageSource`, serves the drain and `status`. It uses the last report of a server that is not live, and assumes any file if there is none.
The volume's record lists the servers that have reported unsalvaged photos since the last retirement, so the rule also holds after they stop, and under another leader.
A retirement gives up the servers that are down, so those that are lost for good can be drained after it (K84).

**Cost.** One more optional field in the record. A master of an earlier release ignores it. A lost server is drained only after `retire`. If a returned server is then lost for good,
its drain needs another retirement, and so does that of any stopped server that has not reported to the current leader.

Masters that lost their log forgot those servers, until [K443](K443-drain-after-a-lost-log.md).

**Tests** that fail without the fix: `lifecycle.TestDrainOfAnAbsentServerFailsWhileASalvageNeedsItsFiles`, `TestDrainOfAStoppedMemberFailsUntilItsVolumeIsRetired` and `wholecluster.TestScenarios/drain-of-a-stopped-salvage-source`.
On real processes the drain now fails in all three of the tester's cases, and the next salvage saves the photos.
