# K375: Masters that lost their log forgot `acknowledge`

**Found by** an independent tester who checked recorded histories (a model), on real processes.

**How it showed.** After the masters had started on empty directories, an acknowledged volume was `incomplete` again.

**Cause.** The leader read only its record, although the adopted placement had the acknowledgement too.

**Fix.** The leader copies it to the record if it names the current generation, so it covers no later loss. It first lets an `acknowledge --drop-files` from a backup end,
which would otherwise drop the files of a loss that was acknowledged later without that flag.

**Cost.** One commit per such volume. The command must still be repeated if the masters are lost before they have published it for the current generation, or if the adopted placement was stored by 9004693 (K366).

**Tests** that fail without the fix: `wholecluster.TestScenarios/masters-lost-after-acknowledge` and `lifecycle.TestAdoptedAcknowledgementCoversNoLaterLoss`.
