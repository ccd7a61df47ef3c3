# K156: A key got the photo of another key with the same old spelling

**Found by** an independent tester of the data tools' fixes (a model). 9004693 imported `"cover "`, and the key `cover` then got that photo instead of its own.
Reading the code gave three more cases: two such keys with equal photos shared an ID, a deleted photo was stored again if its source had changed, and a key with a backslash was stored again after a spreadsheet had quoted it.

**Cause.** A line of the manifest can be the spelling of several keys, and nothing recorded which one it was written for.

**Fix.** Such a line counts only once `MANIFEST.sources` names its key. The first key whose download equals the photo gets that record, and any other key gets its own ID.
A key fails if its own line has another photo, because a source may have replaced the photo by a placeholder. It also fails if the photo of a possible line is deleted.

If two such keys have equal photos, nothing can tell which one 9004693 imported. The first to be imported again keeps the ID.

**Cost.** Every key of a manifest of 9004693 is downloaded once more, and fails while its URL is expired. `"exact_keys": true` in the state file skips that.

**Tests** that fail without the fix: `TestImportStoresAKeyThatEqualsTheLegacySpellingOfAnother`, `TestImportFailsAKeyBeforeTheKeyWithItsLegacySpellingIsRepeated`, `TestKeysWithOneLegacySpellingAndEqualPhotosGetSeparateIDs`,
`TestImportDoesNotReplaceTheDeletedPhotoOfALegacyLine`, `TestImportResumesFromAKeyWithABackslashThatASpreadsheetHasQuoted`.

On real processes, with a manifest that 9004693 wrote, `cover` now fails, and gets its own photo once `"cover "` has been repeated.
