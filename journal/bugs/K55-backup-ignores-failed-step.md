# K55: The backup ignored a failed step

**Found by** an independent tester of the data tools (a model). After a failed `sort`, the backup exited with 0, and either kept deleted photos or moved every live one aside.

**Cause.** `set -e` and `pipefail` do not cover process substitutions.

**Fix.** Each step writes a file in the run's own directory, which `sort` also uses for its temporary files. A file moves only after [a "not found"](K56-backup-of-another-cluster.md).

The scripts of docs/operations.md had the same kind of fault. The salvage script went on to `retire` after a failed step, the restart script went on after a failed master or `status`, and the installation after a wrong checksum. A second key rotation ignored the failure of `keygen`, and kept the old key. Each now stops, and the key file is replaced atomically. The salvage script retires once the mapping is synced: the database can be updated afterwards, because the old IDs are unavailable either way.

**Cost.** The tests need `jq`.

**Tests** that fail without the fix: `TestBackupFailsAndKeepsLivePhotosAfterAKilledStep`, `TestSalvageScriptRetiresOnlyAfterEveryPhotoHasANewID` (with stand-ins for `status`, `salvage` and `retire`), `TestRestartScriptStopsAtTheFirstFailure`, `TestKeyRotationScriptCreatesANewKeyEachTime`.

The tester's script now passes: a killed `sort` fails the run and moves 0 of 5,000 photos, and a full `TMPDIR` has no effect.
