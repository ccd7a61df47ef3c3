# K1051: the dashboard was green beside faults, and showed unknown amounts as zero

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Green beside a failing backup | The verdict had only a note | A backup that fails, is over 2 minutes old or covers no known time makes `status` DEGRADED |
| Green for 60 s beside a dead peer site | Only the lag counted | The covered time of the mirrors, which another fix introduced, is unknown at once. With the peer's servers or all its nodes paused, `status` was DEGRADED after 3 and 4 s |
| Green for 4 s after the loss of the leader | The page trusted its data for 5 s | The banner turns amber once a request has waited for 1 s |
| "0 B to copy" after a detach, and 0 B of a failed disk | The page printed absent fields | "unknown" |
| "Repair starts by" with 5 members dead | The time followed from the repair delay alone | The leader counts each unusable server's unreadable volumes, and gives a time only for the others |
| A blocked drain hid its reason | It was shown only without an estimate | It is shown after 10 s without progress |
| Locate answered for the first of two IDs | It takes the first word, for the output of `put` | The result names its ID, and says that there are more |

**Cost.** `status` exits with 3 in more cases, as during a cluster's first backup. A leader that takes over 1 s for each status makes the banner alternate.

**Tests.** `TestPageClaimsNothingThatItDoesNotKnow` in Chromium, `TestEachFaultOutsideTheVolumesDegradesTheVerdict`, `TestNoRepairIsAnnouncedForUnreadableVolumes` and `TestBlockedDrainShowsItsReasonAndThenItsFailure`.
