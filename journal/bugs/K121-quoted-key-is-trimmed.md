# K121: The quoted key "cover " was taken for cover

**Found by** an independent tester of the data tools' fixes (a model). The import printed the other photo's ID, and never stored this one.

**Cause.** The parser trimmed inside quotes too.

**Fix.** A quoted key keeps its spaces. IDs and URLs are still trimmed.

**Cost.** Such a key in an older manifest needs [a comparison](K124-old-manifest-quoted-keys.md).

**Tests** that fail without the fix: `TestImportKeepsTheSpacesOfAQuotedKey`.

The tester's script now passes.
