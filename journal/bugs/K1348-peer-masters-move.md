# K1348: new addresses of the masters cut the sites

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the three masters of one site had moved, the other mirrored none of its new volumes, and their deletes failed.

**Cause.** The other site learned addresses only from a redirect, which no removed master sends.

**Fix.** The state that every node polls names the masters.

**Cost.** A few bytes per poll. The flags still need the new addresses for the next start.

**Tests.** `sites.TestSiteRefusesAThirdClusterCollidingIDsAndEarlierReleases`, whose stub moves.
