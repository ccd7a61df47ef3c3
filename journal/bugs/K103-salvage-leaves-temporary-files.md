# K103: The temporary files of a killed salvage were uploaded

**Found by** an independent tester of the operator's tools (a model). After SIGKILL and a repeat, `put` stored them as further photos, which no old ID mapped to.

**Cause.** `savePhoto` writes them beside the photos, and no run removed them.

**Fix.** Each run first removes them. The salvage script's `put --verify-names` also skips them.

**Cost.** None.

**Test** that fails without the fix: `TestSalvageRemovesTheTemporaryFilesOfAKilledRun`.

The tester's script now passes: all 40 lines of the mapping have an old ID.
