# K366: after a rolling upgrade, an acknowledged volume could not be listed without a master

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A volume was acknowledged under 9004693, and the masters were upgraded first. With every node upgraded and the masters stopped, `list VOLUME` failed.

**Cause.** The leader published `Placement.AcknowledgedGeneration` once, in an epoch that servers of 9004693 stored without the field. It compared only with its own copy.

**Fix.** A server with an incomplete shard reports the value in its journal. If a member has stored the current epoch without it, the leader issues another epoch.
It waits until every live member reports the field, because an earlier version passes placements on without it, and epochs would repeat.

**Cost.** One epoch per acknowledged volume after an upgrade, and a new optional field in the reports of incomplete volumes.

**Other fields that 9004693 discards,** by reading:

| Field | Why no repetition is needed |
| --- | --- |
| `MasterSet`, `DeferredRetirements` | Every heartbeat's reply has them |
| `Job.UncommittedGenerations`, and the fields of syncs, drop evidence and listings | They describe one call, and nothing stores them |
| Those of `SalvageRecord` | Only a `salvage` or `retire` during the upgrade sends them to such a server. It refuses a record that needs them (K374) |

**Tests.** `lifecycle.TestAcknowledgementThatMembersDiscardedIsPublishedAgainAfterTheirUpgrade` failed before. The tester's case passes on real processes.
