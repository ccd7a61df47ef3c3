# K192: Drained servers that return can take uploads until a leader freezes their volume

**Found by** a developer (a model) who reviewed the fix of K276, on real processes. The retirement of a volume was deferred, and its 10 dead members were drained.
Five returned, which canceled the retirement. The other five returned while the master was down, and such volumes acknowledged 17 of 200 uploads.

**Cause.** A freeze needs a leader and a quorum at the same time. Until then the placement is writable, and only the masters know that a server is drained.

**Still open.** No fix was built. A list of drained servers in the heartbeat reply would cover only servers that have reached a leader since their start.
Drained servers that start during an outage of the masters cannot learn of their drain, and uploads must succeed in such an outage (K100).

Once a leader returns, it seals the volume and empties the servers again (K276, K191). Until then they are not `drained` in `status`, and `check-stop` says UNSAFE.
If they are stopped before that, those uploads are unreadable until they start again, and lost if their disks are erased.

**Test.** `scheduler.TestVolumeWithADrainedReplicaAndNoQuorumIsNotOfferedForUploads` is the expected failure.
