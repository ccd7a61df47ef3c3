# K216: A copied manifest with only absolute lines stored every file again

**Found by** an independent tester of the fix of [K213](K213-copied-manifest-without-state.md) (a model). In a copy of a directory with its manifest, 30 of 30 files got new IDs, with or without a state file.

**Cause.** A manifest without relative lines skipped the check for a copy.

**Fix.** It gets that check if it has no state file, or has changed its directory. A state with only the `manifest_directory` of the original confirms the copy.
`put` cannot decide alone: the manifest may have been copied into a mirror, whose files must not take the IDs of the originals.

**Cost.** One more pass over such a manifest, and an error until the user answers.

**Test** that fails without the fix: `TestCopiedManifestWithOnlyAbsoluteLinesUploadsNoFileUnconfirmed`.

The rule of [K355](K355-copied-manifest-stored-again.md) has replaced this check.
