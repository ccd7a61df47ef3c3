# K361: A resumed key kept the photo of another URL

**Found by** an independent tester of the bulk commands (a model). A key's first line had a space instead of the tab, or was indented. After the user had corrected it, `put --from-urls` exited with 0, and the key had the photo of its second line.
Swapped columns, a mistyped key and a mistyped URL gave the same result.

**Cause.** A resumed key's line was never compared with the stored photo. The fix of K356 records only the first cell of a rejected line, which here is not the key.

**Fix.** `MANIFEST.url-digests` records a digest of each photo's URL, without the password and the known signing parameters. If a resumed key has another digest, `put` downloads it and compares the bytes.
The key fails if they differ, or if the download fails. It is not replaced, because the application may use the old ID, and the new URL may be the wrong one.
A rejected line that is indented or has another separator also fails the later lines of the text before its URL, so that no wrong photo is stored first.

**Cost.** 98 bytes per key, and an index on disk. After each change of the host or path, each recorded key is downloaded once more, unless that file is removed. [K431](K431-renewed-signatures-stall-an-import.md) covers unknown signatures.
Earlier releases recorded no URL. Their manifests are compared once (K156), except with `exact_keys`: then the first URL that this release sees is trusted.

**Tests** that fail without the fix: `TestImportFailsAResumedKeyWhoseURLHasAnotherPhoto`, `TestImportComparesThePhotoOfAChangedURLOnce`, `TestImportStoresTheCorrectedFirstLineWhoseKeyWasNotInTheFirstCell`.
`TestImportNeitherStoresNorComparesARenewedSignature` covers the signatures. Four earlier tests resumed a key with the query `expired`, which may as well select another photo. They now use `Expires=0`, which their source refuses too.
On real processes, four kinds of first line gave the wrong photo with exit status 0. Now two give the first line's photo, and two fail with the remedy.
