# K721: two duplicates in succession returned a deleted photo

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

**Fix.** A later boot [claims its slot](../boot-claims.md), after which no confirmation of an earlier process counts. That page has the options.

**Tests.** `simulation.TestDirectedScenarios/successive-duplicates*`, with six mutations in `test/mutation`.
