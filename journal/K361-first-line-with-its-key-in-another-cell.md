# K361: A key whose rejected first line lacks it in the first cell gets the photo of its second line

**Found by** an independent tester of the bulk commands (a model). The first line had a space instead of the tab, or was indented. After the user had corrected it, `put --from-urls` exited with 0, and the key had the photo of its second line.

**Cause.** The fix of K356 records the first cell of a rejected line, which here is not the key. A resumed key's first line is never compared with the stored photo.

**Open.** No fix was attempted, for lack of time. Recording each word of a rejected line as a failed key would cover these two forms, but would fail unrelated keys too.
A complete fix records the URL of each key, and compares the photo when the first line has another.

**Test** that is expected to fail: `TestImportStoresTheCorrectedFirstLineWhoseKeyWasNotInTheFirstCell`.
