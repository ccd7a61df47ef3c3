# K401: With `BELLSTORE_JSON` set, the documented scripts read JSON as columns

**Found by** an independent tester of the clients (a model), by reading. The reconciliation exited with 0, and `orphans.txt` had a JSON line for every photo.

**Cause.** The scripts inherit the variable, which changes the output of `list` and `put`.

**Fix.** The scripts for reconciliation, backup, restore and salvage set it to `false`.

**Cost.** None.

**Test** that fails without the fix, on real processes: `TestScriptsIgnoreTheJSONVariable`.
