# K34: canceled uploads lowered the photo count

**Found by** CI, where `TestStatusCountsLivePhotosAndASharedDiskOnce` counted 99 of 100 photos, and by a review (a model), which reproduced a low count.

**Cause.** The count was needles minus tombstones. An abandoned upload can have no needle, or two tombstones, and they can arrive after the seal.

**Fix.** For a volume with cancellations, each replica and each holder of a parity shard matches the tombstones with its needles in the background (`server/photocount`), and reports the surplus.
Until one has, `status` says "about". Marking the count as an estimate alone would have left it wrong until the next compaction.

**Cost.** One pass over such a volume's index after each new cancellation and each start, and while its log grows. The worker then pauses for 20 times as long, up to 5 s.

**Test.** `wholecluster.TestScenarios/photo-count-after-cancellations`. On 9004693 it counts 13 of 15. The CI failure has no script; its test passes.
