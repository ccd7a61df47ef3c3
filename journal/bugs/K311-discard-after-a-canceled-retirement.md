# K311: A discard stored its records on a volume that was back in service

**Found by** reading the code (a model), and reproduced by a developer (a model). `retire --discard-unsalvaged` was deferred, and the command stalled before its second step. The servers returned, and the volume was sealed.
The command then stored records that cover every file. After a later salvage that lost photos, a plain `retire` erased the shards that no salvage had read.

**Cause.** The command took every volume that was not deferred for retired. A server checks the fence only for an unsealed volume, and never replaces such a record.

**Fix.** The command stores records only if the committed placement is retired, which is final. It fails otherwise.

**Cost.** One lookup per volume.

**Test** that fails without the fix: `wholecluster.TestScenarios/discard-after-a-canceled-retirement`.

[Upload permits](../upload-permits.md) have since replaced deferred retirements and seal marks.
