# K52: A concurrent script turned photos in use into orphans

**Found by** an independent tester of the data tools (a model). A backup or a second reconciliation in the same directory put up to all photos into `orphans.txt`.

**Cause.** The scripts read shared files that another run could replace or truncate.

**Fix.** A reconciliation takes a lock, reads only the files of its own temporary directory, and renames its results into place. It still publishes `live.tsv`, but never reads it back. The backup has another lock, so a long grace period does not block it.

**Cost.** A failed reconciliation no longer resumes its listing. The scripts need `flock`.

**Tests** that fail without the fix: `TestReconciliationIsIsolatedFromConcurrentScripts`, `TestReconciliationHasNoResultAfterAKilledStep`.

The tester's script now passes: no photo in use is deleted, in any of its three forms.
