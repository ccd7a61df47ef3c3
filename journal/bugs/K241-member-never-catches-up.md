# K241: A member that could not catch up was never replaced

**Found by** a tester (a model), and reproduced by a developer. A server restarted while its links to 7 of 16 others were down.
It stayed live, and 13 volumes were still degraded after 12 repair delays.

**Cause.** Repair replaced only unusable servers. This one reached too many peers for a fault, and too few members for a lease.

**Fix.** The planner replaces a live member that has had no lease for the repair delay and 10 s, whatever the reason. The time counts only while 10 members serve the volume,
so an outage starts no rebuild. The shard is rebuilt, because the target may have no path to that member either.

**Cost.** One rebuild per slot. Placement still offers slots to such a server, and it cannot drop its old files until it reaches 10 members. `status` names it.

**Tests.** The scenario `member-cannot-catch-up` of `wholecluster.TestScenarios`, and `lifecycle.TestCatchUpIsOverdueOnlyAfterARepairDelayWithAQuorum`.
