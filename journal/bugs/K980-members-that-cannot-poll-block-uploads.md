# K980: members that cannot poll block the uploads to new volumes

**Found by** the [final audit](../final-audit.md): one upload failed after 8 s while 4 servers lost all large packets, and `seal --all` had replaced every writable volume.
**Still open.** No data is lost, and no read fails.

**Cause.** A new volume [refuses its first upload](../deletes.md#members-that-are-still-joining) for up to a minute while a member answers polls and has not caught up (`link.isPeerJoining`).
A catch-up needs the member's own polls. A server that accepts connections but cannot open any therefore answers, and never catches up.
The wait continues after the leader has declared that server down. Uploads fail once every writable volume is new and has such a member, which 3 of 16 servers ensure.
The guarantees excuse the wait only for more than 4 slow servers. [K22](K22-uploads-fail-under-seal-all.md) and [K93](K93-uploads-wait-for-a-full-member.md) removed other triggers of the same wait.

| Fault, with a seal of all writable volumes | Result |
| --- | --- |
| History checker: 4 of 20 servers cannot open connections for 20 s | 131 uploads failed, and none succeeded for the remaining 16 s |
| The same servers lose large packets, 2 rounds | 3 uploads failed. None succeeded for 2.5 and 4.6 s |
| The same servers are cut in both directions | No upload failed |
| `faults` fixture: 4 of 16 servers cannot open connections, from just before the seal or 6 s earlier | The first upload succeeded after 65 and 60 s |
| The same with 1 server | An upload succeeded at once, in a volume without that member |
| The test below, with `MustDelayFirstUpload` always false | The upload succeeded in 3 of 3 runs, against 0 of 3 |

Lost large packets give the same error, but only for seconds. Probably replies to datagram polls keep the member from counting as failing, while its TCP polls stall. That was not shown.

**Wrong guess.** That the whole-cluster simulation would reproduce it with `DropLargeSegments`. Its handshakes have no size, and a stream continues after a lost segment.
With both corrected, an upload took up to 9 s, and none failed.

**Not tried.** The reply to a poll could say that the member reaches no quorum, as it reports a failed write since K93. The volume would then start with that member as one of its 4 failures.
Removing the wait is no fix, because reads then fail.

**Test.** The expected failure is `faults.TestUploadAfterASealOfAllVolumesBesideMembersThatCannotPoll`.
