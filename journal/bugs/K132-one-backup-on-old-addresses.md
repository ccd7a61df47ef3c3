# K132: One backup and two empty masters on earlier addresses elect no leader

**Found by** an independent tester of the fix of [K80](K80-second-raft-group.md) (a model). That fix introduced it.

**Symptom.** All three masters ran with matching `--peers`, and none became ready.

**Cause.** The master on the backup counted as replaced until every voter had its configuration. The empty ones had none, and did not bootstrap beside its log.
A backup from after the address change blocked it likewise.

**Fix.** A master agrees to a restore if it runs with the same `--peers` and has not caught up in another configuration, whatever its directory holds.

**Cost.** None.

**Test.** The scenario `masters-mixed-backups-on-old-addresses`. It fails without the fix. `one_backup_on_old_addresses.py` passes.
