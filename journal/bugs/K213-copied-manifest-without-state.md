# K213: A copied manifest without a state file stored files again

**Found by** an independent tester of the fix of K209 (a model). A manifest of 9004693 was copied with its directory, and the files of its 10 absolute lines got new IDs.

**Cause.** Without a state file, nothing says that the manifest was elsewhere.

**Fix.** `put` fails if such a file lies below another manifest of that name, and has a copy below this one. The error gives the state file for each answer.
It cannot decide: the other directory may be a mirror that was uploaded on purpose, whose IDs the files here must not take.

**Cost.** One more pass over a manifest without a state file, and that error.

**Test** that fails without the fix: `TestCopiedManifestWithoutStateUploadsNoFileOfAnAbsoluteLine`. On real processes, the restore now stops with that error.

The rule of [K355](K355-copied-manifest-stored-again.md) has replaced this check.
