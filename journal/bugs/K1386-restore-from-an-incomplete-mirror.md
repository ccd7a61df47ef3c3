# K1386: `restore --from peer` exited with 0 and restored no photo

**Found by** an independent tester of the fixes of the recovery (a model).

**Symptom.** A site took 100 uploads during a partition, and lost its disks. The restore from the empty mirrors printed only "Finished".

**Cause.** It failed only for photos that an index lists, and no index had survived.

**Fix.** The restore of an origin fails if the volume may still lack photos afterwards.

**Cost.** It also fails if a writable mirror happened to have every upload, which nothing can prove.

**Tests.** `sites.TestVolumeWithoutReplicasIsRestoredFromItsWritableMirror`, which had expected that success.
