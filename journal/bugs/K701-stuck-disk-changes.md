# K701 to K704: disk changes that did not finish, and loads that waited for another disk

| | Trigger | Cause | Fix and test |
| --- | --- | --- | --- |
| K701 | A disk failed while it received a shard. `umount` still said "busy" after 25 s | A failed directory runs no operation, so the abort never closed the temporary file. Only the garbage collector did | The next maintenance closes it. `shardstore.TestTransferToAFailedDirectoryClosesItsFile` |
| K702 | A disk with a bad block in a journal is drained. The drain never ends | The file is set aside as `.unread-*`, which only a start removed | A draining directory loses that file once the journal has caught up. Others keep it, because a start may still merge it. `tombstone.TestUnreadableFileBlocksADrainOnlyUntilTheCatchUp` |
| K703 | A disk dies during its drain, and is replaced while the server is down. The new disk is drained too, with no alarm | The list of disks has only paths | A draining path without an identity is a replacement, as it is under a running server. `datadir.TestReplacementOfADrainingDiskIsNotDrained` |
| K704 | One disk hangs. For a minute, no archived tombstone loads from any other | The 64 load slots were shared | Each directory has its own. `tombstone.TestHungDiskDelaysNoLoadFromAnother` |

Real processes showed K701. The others came from reading the code.

**A drain and a power loss.** The sweep then found that a drain erased the identity before the removal of its journals was durable. After a power loss, old journals stayed on the drained disk for good.
A drain now syncs the directories first. `TestSweep/disk-drain/power-loss/remove-other.*` failed before.
