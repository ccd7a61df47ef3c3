# K65: A mistyped input path lost a manifest line

**Found by** an independent tester who followed the open leads (a model). The corrected command uploaded that key again, with no notice.

**Cause.** An unterminated last line was removed when the manifest was opened, and kept only in memory. Any run that did not reach its key lost it.

**Fix.** The line moves to `MANIFEST.state` first, and stays until a run has found its photo at its key's URL. The notice precedes the opening of the input.

**Cost.** None.

**Tests** that fail without the fix: `TestUnterminatedManifestLineOutlastsFailedImports`.

The tester's script now passes: no line is lost, and 5 keys have 5 photos.
