# K580: a returned server lost its shard in one run of about 270

**How it showed.** `wholecluster.TestScenarios/salvage-after-a-superseded-discard` failed once, and then passed 272 runs. That looked like a rare race in a drop.

**Wrong guesses.** A log that had outlived the seal, a prepared copy or an empty data shard could each have let the salvage save every photo, which rightly releases all files.
The planner's code excluded each of them, and 130 runs on 65 disk images passed.

**Cause.** It was no race. The failed run was built while `Placement.NeedsTombstones` shared CBOR key 14 with `FenceEpoch`, from 1c9cbec to 3243c15, and the repeats were built afterwards.
The library encodes neither of two fields with one key. A placement without `FenceEpoch` counts as one of an earlier release and accepts any record, so [K490](K490-records-of-a-superseded-fence.md) was back:
the drop order of the retired volume erased the shards under the record of the superseded discard. No release had the collision.

**Evidence.** The tree of the failed run has both fields on key 14. With only that key restored on today's code, the scenario fails in 3 of 3 runs, on the same line.

**Fix.** 3243c15 had already changed the key, and added a test of the keys of every struct. Record the commit of a failed run before repeating it.
