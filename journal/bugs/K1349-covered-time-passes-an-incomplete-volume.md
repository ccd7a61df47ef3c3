# K1349: the covered time passed the uploads that an incomplete volume lacks

**Found by** an independent tester of the operators' tools (a model).

**Trigger.** The 3 replicas of a volume stopped just after some uploads, and one returned without its log. The volume was sealed as incomplete, and `backup --wait` succeeded.

**Cause.** The copy of any generation counted as the copy of the volume.

**Fix.** A volume that may lack photos keeps its earlier time until they return, or an operator restores or acknowledges it. See [the covered time](../covered-time.md).

**Cost.** `backup --wait` fails meanwhile, also if the backup has the missing photos.

**Tests.** `wholecluster.TestScenarios/backup-beside-an-incomplete-volume`.
