# K41: status was HEALTHY for volumes that no server held

**Found by** an independent tester of the operator's tools (a model). After the restore of an old master backup, every read failed under HEALTHY.

**Cause.** A writable volume that no member reported was taken for a new one, without a time limit.

**Fix.** A member counts only if it reports a lease. The exception lasts for 10 s after the present incarnation has created the volume. A backup always has an earlier incarnation.

**Cost.** None.

**Test.** `lifecycle.TestUnreportedVolumeIsHealthyOnlyWhileItIsNew`. `TestMissingLogsMatterOnlyAfterAnUpload` had asserted the wrong verdict; its members now report leases.

**Reran** `healthy_after_restore_without_holders.py`: `status` exits with 4.
