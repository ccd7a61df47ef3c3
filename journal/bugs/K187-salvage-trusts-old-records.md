# K187: A repeated salvage trusted the records of 9004693

**Found by** the developer of the fix of [K122](K122-repeated-salvage-trusts-a-backup.md) (a model), and reproduced in a unit test.

**Cause.** 9004693 marked every intact journal as accepted, also one from a backup, and the fix of K122 kept that key. After an upgrade, a repeat counted those members, and could save a deleted photo.

**Fix.** Acceptance has a new key in the salvage record. The old one is still written for earlier commands, and never read.

**Cost.** A repeat of a salvage that an earlier version began needs `--trust-restarted-members` if fewer than 10 members are live, and they have restarted.

**Test** that fails without the fix: `salvage.TestRepeatedSalvageTrustsNoRecordOfAnEarlierVersion`.
