# K212: The sources of a removed manifest made put quadratic

**Found by** an independent tester of the fix of K61 (a model). After `rm m.tsv`, a `put` of 8,000 files took 67 s instead of 11 s.

**Cause.** The index of `MANIFEST.sources` was sized by the manifest, so it had one bucket.

**Fix.** The larger of the two files sizes it. The old lines stay, because the manifest may return. It has no cost.

**Test** that fails without the fix: `TestSourcesOfARemovedManifestHaveABucketEach`.
