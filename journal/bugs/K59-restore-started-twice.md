# K59: A restore that was started twice lost mappings

**Found by** an independent tester of the data tools (a model). The first run exited with 0, and mapped 2,696 of 4,000 photos.

**Cause.** The second run truncated `old-to-new.tsv` before the manifest's lock refused it.

**Fix.** The script first takes the backup's lock, and renames a complete, synced mapping into place. An empty `photos/` is an error.

**Cost.** A failed run gives no partial mapping.

**Tests** that fail without the fix: `TestRestoreRefusesASecondRunAndHasNoResultAfterAKilledStep`.

The tester's script now passes: 4,000 of 4,000 are mapped.
