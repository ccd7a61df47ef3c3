# K24: A volume stays incomplete with no photo lost

**Found by** the [release audit](release-audit.md) (a model). Open, except for [rolling restarts](K87-rolling-restart-incomplete.md).

**Symptom.** All 3 replicas stop, and 2 are wiped, or one returns after the repair delay. Every photo is readable, but `list` fails until `acknowledge`, and then while no master leads.

**Why it is open.** For wiped replicas, [two histories give the same reports](incomplete-indexes.md#wiped-replicas-not-changed), and a complete index would give false 404s in one of them.
Two parts have a fix that was not tried: keeping the other logs until a late replica returns, and storing the acknowledged generation in the placement.

**Test.** `faults.TestVolumeIsCompleteAfterATotalRestartWithTwoWipedReplicas` is the expected failure. `mayBeIncomplete` still excuses such volumes in the whole-cluster simulation.
