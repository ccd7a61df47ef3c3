# K123: A manifest uploaded every file again after its directory was copied or renamed

**Found by** an independent tester of the data tools' fixes (a model). A restore in a copy of its directory changed 20 of 20 mappings. After a rename of the base directory, a run from its parent stored 20 of 20 files again.

**Cause.** The fix of K61 kept the recorded base directory while it existed, and matched no line once it was gone.

**Fix.** The state file also records the manifest's directory, so the base follows a manifest that was moved or copied with its files. The files of a base that is gone count as renamed, unless its disk is not mounted.

**Cost.** A copy of a manifest together with its files has the IDs of the original, as on 9004693.

**Tests** that fail without the fix: `TestManifestResumesInACopyOfItsDirectory`, `TestManifestResumesFromOutsideItsRenamedBaseDirectory`.

The tester's script now passes.
