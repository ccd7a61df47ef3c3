# K390: Empty servers form a new cluster during a recovery of the masters (open)

**Found by** an independent tester of the attempt at [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. It is older than that attempt.

**Symptom.** Two masters are lost, and packets to them are dropped. One of 14 old servers runs, and 14 empty ones start within seconds of the new masters.
These formed a new cluster in 4 of 12 runs, and in none with 3 or more old servers. `status` says HEALTHY, old photos cannot be read, and `list` exits 0 without them.
The documented repair restores the old photos, but a photo that was acknowledged meanwhile then gets 503. Add empty servers only after a recovery.

**Cause.** Only the `Rendezvous` of the master that the old server has called knows of it. Another leader, or that master after `ErrRestart`, creates a volume in 2.3 s.
The old server needs about 3 s to pass the hanging addresses.

**Attempt.** In 6f8470c, a calling server of another cluster blocked the ID and the first volume for 10 s. The cluster still split in 3 of 18 runs.
Not tried, for lack of time: a `Rendezvous` that outlasts `ErrRestart`, and a leader that asks the other masters for their senders before the first volume.

**Test.** `wholecluster.TestScenarios/masters-empty-servers-before-one-old-server` is an intermittent expected failure. It showed in 1 of 3 runs.
