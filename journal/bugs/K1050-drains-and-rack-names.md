# K1050: a drain ignored the free space, two spellings were two racks, and an address stayed ambiguous

**Found by** an independent tester of the operator's work (a model).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two drains of a full cluster left the others 1.6 MB, and failed after minutes | Nothing compared the shards with the free space | The leader first assigns each shard of all running drains to a non-member, leaves the reserve for compactions, and refuses if one has no room | `TestDrainIsRefusedWithoutSpaceForItsShards` |
| `status` said that every volume survives a rack, and a read failed without it | Placement compared `RACK-0` and `rack-0` exactly, and `check-stop` ignored the case | All decisions ignore the case, which is the safe reading | `TestSpellingsOfARackAreOneRack` |
| `drain ADDRESS` was refused as ambiguous, for a server that `status` no longer listed | A replaced server stays in the registry | The error says that the old server needs no drain | `TestRefusalOfAReusedAddressSaysWhetherTheOldServerNeedsADrain` |

The first fix of the third accepted the address once the old server was empty. `TestScenarios/drain-of-a-reused-address` failed at once: a quick repair then lets the drain of a dead server empty its replacement, which is [K86](K86-drain-selects-replacement.md).

**Cost.** The estimate of a shard adds a tenth, so a drain that would just fit is refused. A cluster with two spellings of a rack may move shards after the upgrade.
