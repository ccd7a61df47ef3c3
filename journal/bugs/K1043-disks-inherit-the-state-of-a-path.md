# K1043: disks that moved inherited the state of their paths

**Found by** an independent tester of the operator's work (a model). An intact disk that another machine mounted at a path which was once drained was drained again. An added disk at a new path left its old one as a failed disk.
A tester of the core had predicted a third symptom: if the old path belongs to another server of the new machine, the start failed.

**Cause.** The list of added and drained disks had only paths.

**Fix.** Each entry has the ID of its directory, and a start moves the entry to where it finds that ID. See [the design](../disk-identity.md).

**Cost.** One more write of the list for each addition, and at a start that changes it.

**Tests.** `TestStateFollowsTheDiskToAnotherPath`, `TestReleasedListDrainsOnlyTheDiskThatWasGivenUp` and `TestAddedPathThatAnotherServerUsesDoesNotEndTheStart`.
