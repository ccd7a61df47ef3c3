# K326: a crash during the repair of a needle forgot its damage

**Found by** reading the code (a model), and reproduced on real processes. A read found a corrupt needle while both other replicas were paused. The server was killed 1.5 s later.
After its restart the volume was writable and healthy.

**Cause.** [K175](K175-restart-forgets-damage.md) stored the damage only after the attempt to copy the needle from a peer.

**Fix.** It is stored before that attempt too.

**Cost.** One write and one sync per damaged needle.

**Test.** `replica.TestDamageIsDurableBeforeAPeerIsAskedForItsCopy` failed before. On real processes, the volume is now sealed.
