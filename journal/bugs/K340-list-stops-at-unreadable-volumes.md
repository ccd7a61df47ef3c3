# K340: A listing stopped at 64 unreadable volumes in a row

**Found by** a developer (a model), from a lead. With 8 of 18 servers killed, 16 of 523 volumes were readable. `list` stopped after 3 of them, so a backup could not save the photos of the others.

**Cause.** Every bulk command takes 64 failures in a row for an outage of the cluster. The volumes have a fixed order, so each run stopped at the same one.

**Fix.** After 64 failures, `list` asks for the volumes again, and stops only if that fails. On the same real processes it then listed all 16 volumes, and still exited with 1.

**Cost.** While a leader names the volumes, a listing tries each unreadable one for 10 s. That run took 98 s instead of 23 s, with `--concurrency 64`.

**Test.** `cli.TestFailuresInARowStopAListingOnlyIfTheProbeFails`.
