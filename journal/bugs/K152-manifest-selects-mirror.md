# K152: A mirror beside the manifest made put store every file again

**Found by** an independent tester of the data tools' fixes (a model). With a mirror in the manifest's directory, 19 of 19 files got second IDs, a deleted photo among them.

**Cause.** The fixes of K118 and K123 preferred the directory with most files, or the manifest's, over the working directory.

**Fix.** The working directory wins if it is the recorded base and has files or, without a record, has most files. Where two directories remain possible, `put` fails with the remedy.

**Cost.** A run from a third directory fails while the original and a copy both exist.

**Tests** that fail without the fix: `TestManifestBesideAMirrorResumesInTheWorkingDirectory`.

The tester's script now passes.
