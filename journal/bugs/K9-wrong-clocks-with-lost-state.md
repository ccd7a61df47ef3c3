# K9: With wrong clocks and lost state, a Raft term repeats or a stopped boot supersedes a live one

**Found by** the project's own reviews.

**A repeated term.** Two masters on empty disks recover in the term of the previous recovery. Both recoveries continued at the same index, so Raft took
the third master's old entries for the new ones, and it never reached their state.

A recovery now continues at a random one of 2³¹ indexes. The third master installs the leader's snapshot, or discards its log if its own snapshot cannot be older.
It repeats that comparison when its leader changes within a term. The term itself still repeats; two logs of N entries overlap with a chance of about N in 2³⁰.

**A stopped boot.** Its higher version reaches a server that has already caught up, and supersedes it for good. The server now
[starts a new boot](K28-superseded-by-a-stopped-copy.md), because no peer reaches that successor. It is out of service for about 15 s.

**Cost.** A recovery leaves room for at least 2³¹ entries, in place of 2³².

**Tests.** `consensus.TestMasterAdoptsTheLogOfARecoveryThatRepeatsItsTerm` and the scenario `successor-is-an-earlier-boot`. Both failed before. They inject the term and the version.

**On real processes.** A developer (a model) ran unchanged programs in a QEMU guest, and set the guest's clock. On 9004693 both cases pass with the trigger left out.

| Case | 9004693 | With the fixes |
| --- | --- | --- |
| `repeated_term.py`: two erased masters start at the time of the previous recovery, and log its term again | The third master is not ready after 30 s, in 2 of 2 runs | It becomes ready in 2 of 3 runs. The run that made it the leader found all 78 events |
| `stopped_boot.py`: a server boots an hour ahead beside one peer, and then on an old disk at the right time | Superseded, and not ready after 60 s, in 1 run | Superseded, and ready after 19 s, in 1 run |

The third run of the first case shared 3 cores with another guest and a build. Calls between all three masters timed out, and the leadership kept changing. It was not repeated under that load.

`clock_steps.py` set the clock of 3 running masters and 2 servers to +1 hour, −1 hour, +1 year, −50 years, +120 years and the right time. Uploads, deletes, a seal
and a restart followed each step. No request failed, none of 1,620 reads was wrong, and the cluster became healthy each time. With a token of the default lifetime, the servers that were a year ahead answered 401.
Steps around a server's failure showed [K293](K293-stored-times-of-a-fast-clock.md).
