# K5: A listing omitted a volume

**Found by** reviews of the listing code (models). Case (a) is fixed. Cases (b) and (c) are open, and no longer harm a backup, which asks the store before it moves a file aside.

## (a) The masters have lost their log: fixed

**Cause.** A leader confirmed its volumes once most of the known holders had reported. The others could store a whole volume, and servers that shared no volume with the reporting ones were not known at all.

**Fix.** Each server sends its address book with its inventory. The leader confirms the volumes only when fewer than 10 of all those servers are absent, because 10 members persist a volume before its first upload.
It commits that fact for its incarnation. Without the commit, every listing would fail while 20 of 300 servers are down, or a later leader would trust an unconfirmed log.
Drained servers, and those that were [replaced before](K248-empty-servers-hide-volumes.md), do not count, and `drain` accepts the ID of a server that only address books name.

A first version also discounted a server whose address another one had taken. A tester of the fix (a model) omitted half of the photos with that, by restarting servers on those addresses.

**Cost.** Masters cannot tell their own directories from backups. So if 10 undrained servers are absent from the start of all masters on, `list` fails until one returns or is drained. The error has the IDs.

**Test.** `bulk.TestListAfterALossOfTheMastersLogOmitsNoVolumeOfAbsentServers` runs real processes, and fails without the fix. `TestNextLeaderConfirmsTheVolumesWhileAMinorityOfServersIsDown` guards the commit.

## (b) No master answers, and the volume is on servers that joined later: open

14 servers stop. 14 new ones join and take uploads. Then those and the masters stop, and the first 14 start.
Every byte that the listing can reach is the same as in a cluster whose masters are merely down, where the manual promises a listing. So one of the two promises must break.

| Option | Verdict |
| --- | --- |
| Require a leader | Sound, but no backup could then run in an outage of the masters, which is far more common |
| Create no volume until 10 older servers know its members | Refuses uploads beside a leader, such as those of a salvage |

The same happens if masters that lost their log lead only the first group, or if a backup of the masters has the volume's servers as drained or replaced. `bulk.TestListWithoutAMasterOmitsNoVolumeOfUnknownServers` is the expected failure.

## (c) A volume of b3288a9 lost its primary just after its first upload: open

That release stored the upload mark after its reply. If no replica that answers has the photo, the volume's files equal those of an empty volume. Later releases store the mark first.
