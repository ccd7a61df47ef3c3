# K9: With wrong clocks and lost state, a Raft term repeats or a stopped boot supersedes a live one

**Found by** the project's own reviews.

**A repeated term.** Two masters on empty disks recover in the term of the previous recovery. Both recoveries continued at the same index, so Raft took
the third master's old entries for the new ones, and it never reached their state.

A recovery now continues at a random one of 2³¹ indexes. The third master installs the leader's snapshot, or discards its log if its own snapshot cannot be older.
It repeats that comparison when its leader changes within a term. The term itself still repeats; two logs of N entries overlap with a chance of about N in 2³⁰.

**A stopped boot.** Its higher version reaches a server that has already caught up, and supersedes it for good. The server now
[starts a new boot](K28-superseded-by-a-stopped-copy.md), because no peer reaches that successor. It is out of service for about 15 s.

**Cost.** A recovery leaves room for at least 2³¹ entries, in place of 2³².

**Tests.** `consensus.TestMasterAdoptsTheLogOfARecoveryThatRepeatsItsTerm` and the scenario `successor-is-an-earlier-boot`. Both failed before. They inject the term and the version; no clock was changed.
