# K192: Drained servers that return can take uploads until a leader freezes their volume

**Found by** a developer (a model) who reviewed the fix of K276, on real processes. The retirement of a volume was deferred, and its 10 dead members were drained.
Five returned, which canceled the retirement. The other five returned while the master was down, and such volumes acknowledged 17 of 200 uploads.

**Cause.** A freeze needs a leader and a quorum at the same time. Until then the placement is writable, and only the masters know that a server is drained.

**First fix.** The leader stores a seal mark, which needs no quorum, on each live member of a volume whose retirement is deferred, or that has a draining member and no quorum.
Members pass it on with their polls. So one contact of a returning server with a leader, or with a member that has had one, stops the uploads for good.

On real processes, that case sent 4 of 40 uploads to the volume before the fix, and none after it.

**Cost.** Such a volume is sealed early when its quorum returns.

**What that left open.** Ten members with the 3 replicas run, and none has merged a marked journal or reached a leader since the retirement. They acknowledge uploads.
If they stop again before any contact, those photos are unreadable and `list` omits them until the servers return. They are lost if the disks are erased.

No fix exists while 10 members must accept uploads without a master:

1. The 10 have the same disks and receive the same messages as in an outage of the masters and 4 members without a retirement. They must acknowledge uploads there, so they do here.
2. The other nodes have the same disks and receive the same messages as if the 10 had never run again. There, `list` and `drain` must succeed after the retirement, or servers that are lost for good
   would fail every listing and stay in `status` for ever. So they succeed here. Any further confirmation by the operator is the same case again.

While the 10 run without a leader, `status` and `check-stop` fail. Once one of them reaches a leader, the volume is in `status` again, and the server is not `drained`.

**Fix.** That proof assumes uploads without a master, which the requirements do not ask for. [Upload permits](../upload-permits.md) replace the seal marks and the deferral.

**Test.** The scenario `permits-after-a-retirement` of `wholecluster` runs the schedule above, and no upload is acknowledged.
