# K583: Masters that are upgraded before their first master set never lead

**Found by** a developer (a model) whose script upgraded a master 0.2 s after the cluster's first volumes. Fixed before any release.

**Cause.** f728bdf stored the record of master sets from its first start, but left the own set empty until the cluster had a volume. The new rule reads an empty set as an empty directory, which must not vote.
The window looked like 0.2 s. It is unbounded in a cluster with fewer than 14 servers: with 2 servers, neither 1 nor 3 upgraded masters had a leader after 14 s.

**Fix.** Such a log supplies its voters, as one without any record does, if it holds a cluster ID. Both cases then had a leader.
Admitting every log with voters was rejected. A wiped master receives entries before it is admitted, so two that crash then could form a group without a declared recovery. Their records now say so, in key 8.

**Test.** `consensus.TestLogWithoutAMasterSetIsAdmittedOnlyIfAnEarlierReleaseStoredIt`.
