# K881: `status` reported lost deletes for a single rolled-back server

**Found by** a check of [K705](K705-rollback-of-all-holders.md) on real processes.

**Trigger.** One server starts on an old disk while most others are down, as after a power loss. `status` said `may have lost deletes`, and advised `accept-rollback`, which the leader then took.

**Cause.** It required 6 current journals among the live members, so stopped members counted like rolled-back ones.

**Fix.** A volume is flagged only if the command would unblock it: 10 members are live, 6 of them have an undamaged journal, and too few of those are current.

**Test.** `lifecycle.TestLostDeletesAreReportedOnlyIfRollbacksBlockTheCatchUp`.
