# K312: A drain succeeded for a server whose journal the next salvage needed

**Found by** reading the code (a model), and reproduced by a developer (a model). A server returned with unsalvaged photos of a retired volume. Two of the 7 members with a journal were drained and stopped, and `salvage` then found only 5.

**Cause.** A drain skipped a server that kept only the journal (K84). The rule of K182 applied only to `check-stop`.

**Fix.** While a running server has unsalvaged photos, the drain of a member fails unless 6 intact journals remain on servers that are not draining.

**Cost.** That drain needs the next `salvage` or `retire --discard-unsalvaged` first.

**Test** that fails without the fix: `lifecycle.TestDrainWaitsWhileTheNextSalvageNeedsTheJournal`. On real processes, the second drain now fails, and the salvage succeeds.
