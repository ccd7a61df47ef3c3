# K395: After a short outage, damaged photos caused the skip of intact ones again

**Found by** an independent tester of the bulk commands (a model), by reading. A developer (a model) reproduced it: 9 servers were paused during the first reads of `get -`, and the volume had 1,200 damaged photos.

**Cause.** A volume that had failed the probe of [K357](K357-damaged-photos-starve-intact-ones.md) got no other in that run.

**Fix.** A successful read discards the volume's failed probe, and a skip begins only with a failure that was probed itself.
A first attempt probed before each skip. That exceeded the request limit of `TestOutageOfFewVolumesInMixedOrderSkipsTheirIDs`, so only the first skip after a success is confirmed.

**Cost.** In a real outage, the first skip waits for one more failed request.

**Test** that fails without the fix: `TestProbeThatFailedInAnEarlierOutageCausesNoSkip`. On real processes, 1,199 of 1,200 intact photos stayed absent before the fix, and none after it.
