# K153: One equal file relocated the base directory

**Found by** an independent tester of the data tools' fixes (a model). A manifest was moved to an album with the same logo, and 6 IDs each belonged to two files.

**Cause.** The fix of K123 accepted a directory with 1 of 51 files.

**Fix.** The base follows the manifest only with most of the files. With fewer, `put` fails if the original manifest still exists, since that may be a partial copy.

**Cost.** If the manifest was moved, and half of the files or fewer were copied beside it, those count as new files.

**Tests** that fail without the fix: `TestOneEqualFileDoesNotRelocateTheBaseDirectory`.

The tester's script now passes.
