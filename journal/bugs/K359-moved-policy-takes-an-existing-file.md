# K359: `--equal-files=moved` gave a new file the ID of a file that still exists

**Found by** an independent tester of the bulk commands (a model), as a regression of [K355](K355-copied-manifest-stored-again.md). The flag, which a renamed file needed, also applied to a new duplicate. The delete of that duplicate then erased the original's photo.

**Cause.** An inherited line counted as lost although its file existed.

**Fix.** Only `--equal-files=copied` takes a line whose file exists, and only the error for that case names it. Under `moved`, the file fails, or is uploaded if nothing suggests a copy ([K360](K360-duplicate-fails-with-an-old-manifest.md)).

**Cost.** A fourth value of the flag. A directory with renamed files and such a duplicate needs a run with `moved`, and then one with `new`.

**Test** that fails without the fix: `TestMovedPolicyTakesNoLineWhoseFileExists`. On real processes, the original stays readable in both of the tester's variants.
