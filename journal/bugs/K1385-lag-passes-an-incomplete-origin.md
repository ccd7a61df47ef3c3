# K1385: the lag passed uploads that only stopped servers had

**Found by** an independent tester of the fixes of the recovery (a model).

**Symptom.** An origin was sealed without its logs, two of which were on stopped servers. `site attach --wait` exited with 0, and neither site returned those photos.

**Cause.** Two incomplete copies that could not extend each other counted as mirrored.

**Fix.** The mirror has no covered time until the origin is complete, or its loss is acknowledged. The status says so.

**Cost.** After such a loss, the attach waits for an operator.

**Tests.** `mirrorsync.TestIncompleteOriginIsUncoveredUntilItsLossIsAcknowledged`.
