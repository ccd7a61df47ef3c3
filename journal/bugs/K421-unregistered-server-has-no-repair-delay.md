# K421: After a recovery of the masters, the next leader skipped the repair delay of absent servers

**Found by** an independent tester of the operator's tools (a model), on real processes. A server was down while the masters started on empty directories, and the leader then restarted.
With a repair delay of an hour, its slots were replaced within 20 s. A volume dropped the logs that waited for it, and stayed incomplete. 9004693 has it too.

**Cause.** An unregistered server counted as down since the last registration, which is the zero time under a leader that has seen none.

**Fix.** It then counts as down since the leader's start, as it did in `status`.

**Cost.** Each change of leader restarts the repair delay of such a server.

**Test.** `registry.TestUnregisteredServerIsDownSinceTheStartOfALeaderWithoutRegistrations` failed before. On real processes, the logs stay and the index becomes complete.
