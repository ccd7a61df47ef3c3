# K242: A replica that was cut from the other two blocked the end of a seal

**Found by** a tester (a model), and reproduced by a developer. `seal --wait` failed after 88 s, and the logs stayed.

**Cause.** Only replicas executed the comparison of the logs with the index, and none of them reached all three.

**Fix.** After a failed comparison, the members with a shard take turns. An independent tester (a model) found the same fault in the encode of three restarted logs, so the members also take turns there, once each replica has failed.

**Cost.** That retry fetches one more listing of a log.

**Test.** The scenario `seal-with-a-replica-cut-from-the-others` of `wholecluster.TestScenarios`, and `lifecycle.TestEncodeOfSeveralLogsMovesToMembersWithoutALog`.
