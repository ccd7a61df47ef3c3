# K1372: a restored replica that reached no other listed too few photos

**Found by** an independent tester of the fix of [K1007](K1007-replica-restored-with-its-memory.md) (a model), with a primary in QEMU that was reverted and cut from the 2 other replicas. 36 of 36 listings omitted 26 of 27 photos, and exited with 0.

**Cause.** The server counted the replicas that *it* could not reach as lost, and the reader took the first complete page.

**Fix.** Such a page is marked as unconfirmed. The reader then asks the other replicas that respond, and accepts the page only if it lacks none of their photos. A seal that falls back to one log tries the longest first.

**Test.** `router.TestUnconfirmedPageNeedsThePhotosOfTheOtherReplicas`.
