# K358: One delete of a salvaged photo made each later run of the salvage script fail

**Found by** an independent tester of the operator's tools (a model). The application deleted a photo by its new ID, and a lost member returned. Each repeat of the script exited with 1, published no mapping and retired nothing.

**Cause.** The script passes all saved files to `put --manifest`, which fails a file whose ID is deleted. The remedy in that error uploads the deleted photo again.

**Fix.** The script uses the new flag `put --skip-deleted`, which skips such a file with a notice. It needs `--verify-names`, because only the old ID in the name proves that the file is that photo.
The restore script does not use it: its manifest may be that of a restore into another cluster, which must fail.

**Cost.** `old-to-new.tsv` of a repeat has no line for that photo.

**Test** that fails without the fix: `TestSalvageScriptIsRepeatedAfterADeleteOfASalvagedPhoto`. On real processes, both repeats now succeed, map the newly saved photos, and retire the volume.
