# K189: A volume whose 3 replicas were lost had no remedy

**Found by** an independent tester of the operator's tools (a model). The volume stayed `sealing` and unreadable with 14 live members. Every command refused it, and it failed every `list` and `check-stop`.

**Cause.** A seal without a log was allowed only for a volume without uploads, `acknowledge` needed a sealed volume, and `salvage` one without a quorum.

**Fix.** `acknowledge VOLUME` accepts a frozen volume without a live replica, which is then sealed with an empty, incomplete index. Its IDs keep their 503, and a log that returns is encoded as after any incomplete seal.
`--all` skips such a volume, and the leader does not do this by itself, because `status` must show it as unreadable while its servers may return.

**Test** that fails without the fix: `faults.TestVolumeWhoseReplicasAreAllLostIsSealedOnceAcknowledged`.
