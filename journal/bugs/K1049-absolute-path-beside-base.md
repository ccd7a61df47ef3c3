# K1049: with `--base`, an absolute path of a copied manifest kept naming the original

**Found by** the author of the fix of [K522](K522-base-of-a-copied-manifest.md) (a model), as its remainder. `put` stored the copy's file a second time, and exited with 0.

**Cause.** The check for a copied tree ran only if the manifest needed no base. Two tests expected that behavior.

**Fix.** It runs for each absolute path whose original still exists, from the manifest's directory and from `--base`. The refusal gives the `manifest move` that corrects the paths.

**Cost.** The migration of such a manifest reads the file of each absolute path once.

**Test.** `TestAbsolutePathBesideRelativeOnesIsRefusedInACopyOfItsTree`.
