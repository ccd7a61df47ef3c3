# K1011: `restore --all` succeeded and restored nothing

**Found by** an independent tester of the backup (a model).

**Trigger.** Every server was lost, and the masters survived. The command exited with 0 and "0 volumes", and none of 96 photos was readable.

**Cause.** A volume of unknown size counted as empty, and the cluster's own volumes were skipped. A repeated restore also counted an unreadable, imported volume as done.

**Fix.** It refuses while an own volume is unreadable or may lack photos, names one, and says how to restore them. A repeated restore waits for an unreadable volume, and fails with its reason.

**Cost.** The operator must name the volumes.

**Tests.** `wholecluster.TestScenarios/restore-of-all-beside-surviving-masters`.
