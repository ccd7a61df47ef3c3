# K5: A listing omitted a volume

**Found by** reviews of the listing code (models). All three cases are fixed, the last two by [the listing's proof](../provable-listing.md), which also replaced the rule of (a).

## (a) The masters have lost their log: fixed

**Cause.** A leader confirmed its volumes once most of the known holders had reported. The others could store a whole volume, and servers that shared no volume with the reporting ones were not known at all.

**Fix.** Each server sends its address book with its inventory. The leader confirms the volumes only when fewer than 10 of all those servers are absent, because 10 members persist a volume before its first upload.
It commits that fact for its incarnation. Without the commit, every listing would fail while 20 of 300 servers are down, or a later leader would trust an unconfirmed log.
Drained servers, and those that were [replaced before](K248-empty-servers-hide-volumes.md), do not count, and `drain` accepts the ID of a server that only address books name.

A first version also discounted a server whose address another one had taken. A tester of the fix (a model) omitted half of the photos with that, by restarting servers on those addresses.

**Cost.** Masters cannot tell their own directories from backups. So if 10 undrained servers are absent from the start of all masters on, `list` fails until one returns or is drained. The error has the IDs.

**Test.** `bulk.TestListAfterALossOfTheMastersLogOmitsNoVolumeOfAbsentServers` runs real processes, and fails without the fix. `TestNextLeaderConfirmsTheVolumesWhileAMinorityOfServersIsDown` guards the commit.

## (b) No master answers, and the volume is on servers that joined later: fixed

14 servers stop. 14 new ones join and take uploads. Then those and the masters stop, and the first 14 start.
Every byte that the listing can reach is the same as in a cluster whose masters are merely down, where the manual promises a listing. So one of the two promises must break.

| Option | Verdict |
| --- | --- |
| Require a leader | Sound, and chosen in the end. It was first rejected because no backup could run in an outage of the masters, but a listing can print its photos and still fail |
| Create no volume until 10 older servers know its members | Refuses uploads beside a leader, such as those of a salvage |

The same happened if masters that had lost their log led only the first group. They now need `confirm-servers`. Masters that start on a backup without a declared recovery [cannot be detected](../provable-listing.md#what-no-rule-can-detect).

**Tests.** `bulk.TestListWithoutAMasterOmitsNoVolumeOfUnknownServers`, which was the expected failure, and `scheduler.TestRecoveryNeedsItsImportedServersAndAConfirmation`.

## (c) A volume of b3288a9 lost its primary just after its first upload: fixed

That release stored the upload mark after its reply. If no replica that answers has the photo, the volume's files equal those of an empty volume. Later releases store the mark first.
Their placements now say so, and no other volume counts as empty for lack of the mark.

**Tests.** `router.TestMissingUploadMarkProvesEmptinessOnlyIfItPrecedesUploads` and `lifecycle.TestVolumeThatMayHaveStoredItsMarkLateMayLackPhotos`.
