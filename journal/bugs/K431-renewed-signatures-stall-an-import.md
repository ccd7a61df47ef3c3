# K431: An import with renewed signatures of an unlisted kind made no progress

**Found by** an independent tester of the bulk commands (a model), as a regression of [K361](K361-first-line-with-its-key-in-another-cell.md). With 100 downloads per signature, six runs stored 104 of 300 keys.

**Cause.** Each renewal changed every digest, so each run spent its signatures on comparing the stored keys.

**Fix.** The table has a digest for each query parameter. Once 8 URLs of a host that changed in the same parameters have had the same bytes, and none has had others, the run takes that change for a renewal.
A URL that changed in any other part is still compared. Comparing after the new keys was rejected: an import that outlasts its signatures would never exit with 0.

**Cost.** Each run downloads 8 stored keys, and those in flight, for each kind of change. The table grows by 34 bytes per parameter. If a parameter both signs the URL and selects the photo, a corrected line among renewed ones may keep its old photo, as before K361.
A signature in the path is still compared for every key, unless the table is removed, as the error says.

**Test** that fails without the fix: `TestImportComparesOnlyASampleAfterTheRenewalOfAnUnknownSignature`. On real processes, the import completes with each of the tester's five kinds of signature.

**Replaced.** The sample could give a wrong answer, and is deleted. `--ignore-url-parameters` [states the signing parameters](../manifest-keys.md#imports) instead.
