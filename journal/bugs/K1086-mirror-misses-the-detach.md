# K1086: the replacement of a site waited for a mirror that had missed the detach

**Found by** an independent tester of the two sites (a model).

**Symptom.** With all servers up, the new site had 33 of 100 photos, and the attach never finished.

**Cause.** A mirror sealed only under a detached number, or after its origin. This one had skipped that number, and the new site's copy waited for its seal.

**Fix.** A writable mirror freezes if the peer's copy has not taken the uploads either.

**Cost.** None.

**Tests.** `mirrorsync.TestMirrorLearnsThatThePeerHasOnlyAMirror`, `lifecycle.TestMirrorFreezesIfThePeerHasOnlyAMirror`.
