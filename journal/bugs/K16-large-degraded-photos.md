# K16: reads of large photos of a degraded volume failed other reads

**Found by** the project's own workload `large-photos-degraded` ([admission](../admission.md)).

**Cause.** Only memory limited large reconstructions. Each coordinator ran several, with at least 6 MiB of ranges in flight for each, so every
link queued for seconds.

**Fix.** A process decodes one stripe of such photos at a time, in turns. While its peers' typical delay is high, or it has over 2 such photos, a server uses stripes of 256 KiB instead of 2 MiB.
These photos have their own memory pool without a share, because those that waited for their turn could refuse an ordinary reconstruction.
Turns alone, with stripes of 2 MiB, left the p99 of the other reads at 2.3 s.

**Test.** `saturation.TestReconstructionsOfLargePhotosFailNoOtherRead` has 64 large reads on 12 live servers of at most 120 MB/s. The second row has 8 runs, and the others one:

| Large photos | Other reads that failed or were late, of about 840 | Their p99 |
| --- | --- | --- |
| 5 MiB, before | 585 | Failed |
| 5 MiB | 0 | 0.9 to 1.0 s |
| 16 MB | 0 | 0.8 s |

**Cost.** The large photos of one coordinator share one stream, and need 8 times the requests while it is busy. One of them may exceed the memory limit.

**Not addressed.** The large reads saturate the links, so they take far over 2 s, and some are refused for memory: 6 to 10 of the 64 at 5 MiB, where most failed before. Photos of 5 MB beside slow disks were not measured again.

## Fixed by ranges

Up to 10 coordinators now decode [ranges](../resumable-ranges.md) of one photo, and the adaptive stripe size is deleted. `saturation.TestLargePhotoIsReconstructedInTimeAtALongRoundTrip` reads 8 MiB in 0.9 s, and all 64 large reads above succeed.

**The physical limit.** Those 64 reads need 2,880 MiB of remote ranges. Each byte occupies a sender and a receiver, and the 12 simulated servers handle 1,260 MB/s together, so no order ends in under 4.8 s.
They take 9 to 13 s, because the turns leave capacity for other reads.
