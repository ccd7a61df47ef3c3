# K390: Empty servers form a new cluster during a recovery of the masters

**Closed** by [the configured cluster ID](../configured-cluster-id.md), which deleted the rules below. `masters-empty-servers-before-any-old-server` and `-before-one-old-server` were the expected failures. They now require one healthy cluster with all photos.

**Found by** an independent tester of the fix of [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. 4cc7046 has it too.

**Symptom.** Two masters are lost, and packets to them are dropped. 14 empty servers start within seconds of the new masters.
With one running old server they formed a new cluster in 4 of 12 runs of 4cc7046, and with all 14 in 1 of 8. `status` says HEALTHY, old photos cannot be read, and `list` exits 0 without them.
The documented repair restores the old photos, but a photo that was acknowledged meanwhile then gets 503. Add empty servers only after a recovery.

**Causes.**

1. Only the master on the old address had heard of the old servers. When it restarted, another leader created a volume in 2.3 s.
2. An old server needs about 3 s to pass the hanging addresses. The masters can create a volume before any of them has been called.

**Attempts.** A calling server of another cluster blocks the ID and the first volume for 10 s (K296): 3 of 18 runs with one old server still split.
With a `Rendezvous` that outlasts a restart ([K391](K391-masters-restart-in-a-loop.md)), 4 of 10 did, and 2 of 10 with all old servers.

**Fix of cause 1.** A master without a volume reports in `MasterState.HeartbeatAges` which clusters call it, and its `--peers` count those calls like their own.
Older masters ignore the field. With that and [K393](K393-restart-waits-for-long-polls.md), the finder's script split in 0 of 10 runs with one old server, and in 0 of 12 with all.

**Still open** is cause 2, although those runs did not show it: until the first call, the masters receive exactly what those of a new cluster do. A delay of every new cluster's first volume would cover
only the old servers that call within it, and was not tried. Only a recovery that the operator declares could cover all.

**Tests.** `wholecluster.TestScenarios/masters-one-address-and-unreachable-masters` fails without the fix of cause 1.
`masters-empty-servers-before-one-old-server` is the intermittent expected failure, and `masters-empty-servers-before-any-old-server` is a certain one, in which the old servers are cut off.
