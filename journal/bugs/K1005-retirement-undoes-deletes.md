# K1005: a retirement at the survivor undid its deletes

**Found by** an independent tester of the two sites (a model).

**Symptom.** A detached site deleted photos, lost 5 shards of their volume, and retired it. After the failback, the other site returned 18 of 18 deleted photos, and `list` at the survivor omitted the live ones.

**Cause.** `fetchCatalog` answered for a retired copy with an empty catalog, so the merge counted as done. The retirement had also dropped the only journals with those tombstones.

**Fix.** A retired copy gives no catalog, so the other stays withheld. A volume that has ever been attached keeps its journals when it is retired. Once the peer has a readable copy, the leader reopens
the volume with those journals as witnesses, and restores it. The ordinary merge then runs. With too few journals, the status names the command that accepts the loss. `list` fails until then, and `retire` refuses while the peer answers with a copy.

**Rejected.** Retiring the other copy too would erase acknowledged photos. Serving the catalog from the retired journals needs a quorum protocol without members, and leaves the photos with one copy and [undeletable](K1347-retired-copy-blocks-deletes.md).

**Cost.** The journals of such a volume stay for good. The other copy waits for the reopening, which needs 14 live servers.

**Tests.** `sites.TestRetirementAtADetachedSiteKeepsItsDeletes`, `lifecycle.TestRetiredVolumeOfASiteKeepsItsJournalsAndNeedsThemToReopen`, `mirrorsync.TestRetiredCopyIsReopenedWhileThePeerHasTheVolume`.
