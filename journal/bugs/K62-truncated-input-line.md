# K62: A truncated input line bound a key to another photo

**Found by** an independent tester of the data tools (a model). A producer died within `/photos/10009`. Photo 10 was recorded under that key, and every repeat skipped it.

**Cause.** A repeat matched by key alone.

**Fix.** A truncated line looks like the last line of a file that was saved without a line end, so it is still imported. `MANIFEST.state` first records the digest of its URL. If a later run has another URL for that key, it compares the photos, and replaces the manifest's line if they differ. Refusing such a line from a pipe was rejected without building: files are truncated too, and `cat` passes on complete ones.

**Cost.** One more download when that URL is replaced. The first run still prints the wrong pair, and its photo remains as an orphan.

**Tests** that fail without the fix: `TestImportCorrectsAKeyWhoseURLWasTruncated`.

The tester's script now passes: no key has another photo after the repeat.

**Replaced.** The key now [fails like any other whose URL has another photo](../manifest-keys.md#imports), and names its line: `TestImportFailsAKeyWhoseURLWasTruncated`.
