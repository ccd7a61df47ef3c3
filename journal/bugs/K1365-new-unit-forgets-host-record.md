# K1365: the new unit lost the host's record for one start

**Found by** an independent tester of the first fixes (a model). With an empty database at the first start after the upgrade, the gateway created an index and gave 404, where 8072b2b refused.

**Cause.** The fix of [K1324](K1324-index-guard-on-the-index-disk.md) moved the record to another directory. We had accepted that as a cost, but an upgrade often comes with the reboot that loses a mount.

**Fix.** Without a record in the first state directory, the gateway reads the last one's.

**Cost.** None.

**Test.** `TestRecovery/earlier_state_directory`.
