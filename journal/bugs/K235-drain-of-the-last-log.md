# K235: A drain succeeded for a stopped server with a volume's last log

**Found by** an independent tester of the operator's tools (a model). The 3 replicas of an unsealed volume were down beyond the repair delay.
`drain --wait` succeeded for each, and they left `status`, which invited the operator to erase the only copies.

**Cause.** Repair had replaced their slots, and both the drain and `status` looked only at slots and at the reports of running servers.

**Fix.** A stopped replica of a volume that has no complete log or index is not empty. Its drain fails, and it stays in `status`, also after an empty server has taken its address.
The volume's record keeps such replicas once the placement no longer lists them. Masters that lose their log forget that.

A tester of the fix (a model) found two faults in its first version. It lacked that record, and it gave every listed replica an intent, so a drain beside a second dead server repeated empty rounds until it failed.

**Cost.** Such a server can be drained only after a replica has returned, or after `acknowledge`.

**Tests** that fail without the fix: `scheduler.TestDrainFailsForAStoppedServerThatMayHoldTheLastLog` and `lifecycle.TestStoppedReplicaIsNotDrainedAfterTheOtherLogsAreReleased`. `scheduler.TestDrainOfADeadReplicaEndsWhileAnotherMemberIsDown` guards the rounds.
