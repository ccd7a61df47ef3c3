# K23: uploads and deletes failed beside a few faulty servers

Found by the project's [release audit](../release-audit.md), beside slow disks and servers that were cut from their peers.

**Cause.** Time limits ended the retries, and a faulty server fails slowly. A delete reached two coordinators, and an upload four volumes.

**Fix.** A coordinator that reaches no quorum [says so within 750 ms](K107-delete-without-quorum-is-late.md), and a delete tries at least 5.
An upload continues for as long as 4 faulty servers can explain all its failures and leave an untried volume intact.

**Cost.** With more than 4 faulty servers, an upload can take longer to fail.

**Tests.** `router.TestDeletePassesFourFaultyCoordinators` and `TestUploadPassesFourServersThatFailSlowly` fail without the fix. `TestUploadStopsOnceOverFourServersMustBeFaulty` bounds the retries.

**Rerun.** The history checker, with 2 rounds each of `cut-peers`, `cut-outbound`, `mtu`, `slow-link` and `slow-disk-writes`, at 60 reads/s on 3 cores.
None of 3,231 checked uploads and 1,715 deletes failed. One delete took 5.0 s beside links of 2 Mbit/s.
