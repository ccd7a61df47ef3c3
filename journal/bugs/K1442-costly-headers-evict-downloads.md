# K1442: stalled requests of 4 KB evicted the running downloads of other clients

**Found by** an independent tester of [the accounts of connections](../connection-memory.md) (a model). **Fixed.**

**Symptom.** A caller without a token started 2,000 requests per second, each with 3,900 commas in a field and a missing body. All of 20 downloads at 200 KB/s were aborted. The release aborted none, so the accounts had caused this.

**Cause.** Each request was charged 600 KB, and counted as running. Together they exceeded the protected half, which ended the protection of all. Between two bursts of its socket, a download then had the highest score.

**Fix.** The protected half goes to the requests with the most transferred bytes for their charge. That ratio grows while a transfer runs, so new requests cannot displace it. All 20 downloads now complete.
Charging commas only in the fields that are split would not have helped: the caller could use one of those.

**Cost.** One more atomic addition for each large write, and a second sort for each eviction.

**Tests.** `transport.TestNewCostlyRequestsEvictNoRunningDownload`.
