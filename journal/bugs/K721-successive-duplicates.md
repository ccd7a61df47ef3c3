# K721: two duplicates in succession return a deleted photo (open)

**Found by** a tester (a model), by counting the stale slots of [the read barrier](../read-barrier.md), and reproduced in the simulation. It was not run on real processes.

The count has one slot per duplicate, and the guarantees allowed one duplicate "at a time". But a duplicate that confirms a delete leaves the *later* boot without the tombstone, and that slot stays stale after the duplicate has stopped.
All of these must coincide in one partition:

| Stale slots | Cause |
| --- | --- |
| 4 | They have missed the delete |
| 1 | The source of a move, whose target has confirmed |
| 1 | A later boot that had caught up. The coordinator had not heard of it, so the earlier process has confirmed. That process then stops |
| 1 | A virtual machine that is then restored with its memory |

Two successive pairs of processes cannot do this, because both earlier ones would have to run during the delete.

| Option | Verdict |
| --- | --- |
| A read quorum of 8 | It ends the violation in the scenario. Every read pays a further poll, and 7 members would serve none |
| The members return the boots that they know with each confirmation | Not built. Several of them have answered the later boot's catch-up, but they persist that boot only later, so their restart reopens the case |
| State the assumption as the count uses it | A duplicate counts until it has stopped *and* its successor has fetched the deletes that it confirmed. The simulation's loss budget already counts a stopped twin until the volume is healthy |

**Test.** `simulation.TestSuccessiveDuplicatesReturnNoDelete` is an expected failure.
