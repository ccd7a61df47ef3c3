# K443: A drain succeeded for a server with unsalvaged photos, after the masters lost their log

**Found by** an independent tester (a model), on real processes. It was the stated limit of [K385](K385-drain-of-an-absent-salvage-source.md). A server returned with a shard of a retired volume, and stopped again.
The masters then lost their log, and its drain succeeded, which allows the operator to erase the disk.

**Cause.** Only the log recorded the return. A backup from before the return has the same gap.

**Fix.** That record is valid for one incarnation. In each new one, the leader adds every server that is not removed and has not reported since, to each retired volume whose salvage lost photos.
A server leaves the list when it reports without such photos, or with the next retirement.

| Option | Verdict |
| --- | --- |
| Store the return on the volume's last members | A new stored record and its exchange, which a server that returns without a leader still lacks |
| Add the servers only after `master recover` | Misses masters that start on a backup without it |
| Add only the volume's last members | Misses a former member or replica with files |

**Cost.** If all masters start between a retirement and the drain of its lost servers, that drain needs `retire --discard-unsalvaged`, or another `salvage` and `retire`.

**Tests** that fail without the fix: `wholecluster.TestScenarios/drain-of-a-returned-server-after-a-lost-log` and `-after-a-restore`.
