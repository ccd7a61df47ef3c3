# K563: one flipped bit made a whole backup unrestorable

**Trigger.** A bit was flipped in the checkpoint, the volume list or the marker. Nothing was restored, although every photo was intact. The checkpoint is replaced every 5 s, so no operator has a copy.

| Option | Verdict |
| --- | --- |
| Keep the previous checkpoint | It shares the list, and covers neither the marker nor a catalog, whose loss costs 30 GB |
| Restore from a listing of the volumes | Loses the covered time, and the proof that none is missing |
| Write every object but the segments twice (chosen) | One rule for all. It doubles the writes of metadata |

A reader takes either copy, and `backup verify` reports damage to each. A catalog that no checkpoint confirms is committed again, so a confirmed one has both copies.

**Test.** `TestEveryDamageIsDetectedAndOnlyThatOfASegmentLosesPhotos` in `internal/backup`.
