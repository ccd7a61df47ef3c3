# K521: `put` uploaded the temporary file of a killed run

**Found by** reading the code (a model). f728bdf has it too.

**Cause.** The state file is replaced through a hidden file with a random number in its name. `put` excluded only the manifest's files with fixed names, so it uploaded the remains of a kill if the manifest was inside the tree.
f728bdf rewrote the manifest itself in the same way, so such a file can hold photo IDs. A kill between the creation and the removal of an index leaves an empty file, which failed every later run.

**Fix.** The walk skips those three name patterns, in the manifest's directory only. A fixed temporary name was rejected, because it does not cover the files that f728bdf has left.
Removing them was rejected: `put` deletes nothing in a user's tree on the evidence of a name.

**Test.** `bulk.TestPutSkipsTheTemporaryFilesOfAKilledRun` failed before.
