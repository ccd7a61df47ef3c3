# K156: A key got the photo of another key with the same old spelling

**Found by** an independent tester of the data tools' fixes (a model). 9004693 imported `"cover "`, the new program repeated that, and the key `cover` then got that photo instead of its own.

**Cause.** The old line stayed valid after the fix of K124 had appended its ID under the true key.

**Fix.** If the last line of an ID has another key, the photos are compared, and a different one is stored.

**Open.** Until the padded key is repeated, its old line equals one of `cover`. Only a download of every key could tell them apart, which fails for expired URLs, and was not built. `TestImportStoresAKeyBeforeTheKeyWithItsLegacySpellingIsRepeated` is an expected failure.

**Cost.** Such a key is downloaded on each run while both photos are equal, and an old manifest needs a second temporary index.

**Tests** that fail without the fix: `TestImportStoresAKeyThatEqualsTheLegacySpellingOfAnother`.

The tester's script now passes.
