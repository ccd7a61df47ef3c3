# K171: Large degraded reads failed at 40 ms between servers

**Found by** an independent tester of the read fixes (a model).

**Symptom.** Photos of 3 to 8 MB took up to 13.8 s, against 3.1 s on 9004693, and 5 of 56 reads of 50 to 64 MB failed.

**Cause.** The fix of K16 took any typical delay over 12.5 ms for congestion, and then decoded stripes of an eighth of the size, one at a time.

**Fix.** Only a delay over 100 ms counts, which is the longest round trip that the read bound allows. K16's test still passes, with a p99 of 0.9 to 1.2 s.

**Test.** `saturation.TestLargePhotoIsReconstructedInTimeAtALongRoundTrip` takes 4.7 to 5.8 s for its read without the fix, and 2.0 to 2.4 s with it. In the tester's scripts no read fails any more. The smaller photos still take up to 4.2 s, which is the open part of K16.
