# K102: Salvage never counted a restarted member without a shard

**Found by** an independent tester of the operator's tools (a model). A member missed the seal, 8 others were lost, and it returned with its disk.
Every `salvage` failed with 5 intact journals, although all 3 logs survived. Only a discard was left.

**Cause.** A restarted member of a sealed volume without a shard was assumed to have lost its journal too, and nothing could override that.

**Fix.** It is treated like [any restarted member](K4-salvage-exports-deleted.md): `salvage` names it, and counts it after `--trust-restarted-members`.
It cannot count by default, because a backup from before the seal looks the same. The simulation's operator passes the flag only where no disk was erased or restored.

**Cost.** That salvage needs the flag.

**Test** that fails without the fix: `TestSalvageCountsATrustedMemberThatMissedTheSeal`.

With the flag added, the tester's script passes: 26 photos are saved, and none is lost.
