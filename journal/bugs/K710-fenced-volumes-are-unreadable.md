# K710: no command read the photos of a fenced volume

**Trigger.** The `salvage` of f728bdf fenced 14 volumes, and the cluster was upgraded before their `retire`. The old program had saved 81 photos, and the new one read none: "never serves again".
The same held for the files that servers bring back to a retired volume, including acknowledged uploads, which the old `salvage` could save.

| Option | Verdict |
| --- | --- |
| Bring the export back for these states | Rejected: the records, the script and their rules, which held most salvage bugs |
| A forced epoch, with only a statement that no photo has a new ID | Rejected: the usual case is mixed. Some photos have new IDs, and servers return with the others |
| A forced epoch, and `delete` of the old IDs afterwards | Rejected: a photo that was deleted under its new ID is readable in between |
| **A forced epoch, after the command has stored the tombstones of the old IDs on the last members** | Chosen. The merge takes them like any other, and the Raft log holds no ID |

**Why it is safe.** Servers already let a later epoch supersede a fence, as after a recovery of the masters. The witnesses are the last members with an intact journal, under the usual rules.
The fence has cleared the move target and nobody has synced under it, so it takes 10 witnesses, not 9. It has also cleared the replicas. They are listed again only if all 3 logs are live,
because one replica alone would count as caught up. `FenceEpoch` is zero exactly for the fences of earlier releases, which need `--replaced-ids`.

**Clients.** One that had cached a fence never asked again. It now searches for a route unless the volume is retired. For a retired one a read counts as a miss of the map, and a listing asks first.

## K711: drain and check-stop ignored those volumes

Their rules had gone with the old salvage, so the drain of a stopped server succeeded although it had the only copy of photos that no salvage had saved.
Both now count the members of such a volume, unless a record shows that every photo was exported.

A *retired* volume stayed unprotected at first. Its servers that were down at the retirement are given up, and must be drainable. One that returns with photos is not, but a new leader cannot tell the two apart.
So the record now lists each live server that reports photos which no discard record releases. While it lists any, `drain` and `check-stop` refuse those servers and the last members with a journal, and `status` keeps the volume.
A repeated `retire --discard-unsalvaged` or a salvage clears the list. Inferring the return from the epoch in a server's last report needs no commit, but does not outlast an election.

**Tests.** `scheduler.TestFilesThatReturnToARetiredVolumeStayNeeded`, `upgrade.TestVolumesThatReleaseF728bdfHasFencedAreSalvaged` on files of that release, `TestScenarios/permits-*`, and `scheduler.TestMembersOfAVolumeThatAnEarlierReleaseHasFencedStayNeeded`.
