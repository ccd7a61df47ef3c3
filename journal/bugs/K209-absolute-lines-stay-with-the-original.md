# K209: Files with absolute lines were stored again in a copy of their directory

**Found by** an independent tester of the operator's tools (a model). A directory was copied with its manifest. The 20 files with relative lines kept their IDs, and the 10 with absolute lines got new ones.

**Cause.** Only relative lines followed the base directory. The absolute ones still named the originals, so the copies counted as new files.

**Fix.** When the base follows the manifest, each absolute line below the old base gets a relative successor, if the new base has that file.

**Limit.** The base follows only on the evidence of relative lines. Without them, `put` asks ([K216](K216-copied-manifest-with-only-absolute-lines.md)).

**Cost.** That one run reads those files, and indexes the manifest twice.

**Test** that fails without the fix: `TestAbsoluteLinesFollowACopyOfTheManifestWithItsDirectory`. The tester's script now passes.
