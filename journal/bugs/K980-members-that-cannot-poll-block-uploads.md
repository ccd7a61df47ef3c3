# K980: members that cannot poll block the uploads to new volumes

**Found by** the [final audit](../final-audit.md): one upload failed after 8 s while 4 servers lost all large packets, and `seal --all` had replaced every writable volume.
Fixed. No data was lost, and no read failed.

**Cause.** A new volume [refuses its first upload](../deletes.md#members-that-are-still-joining) for up to a minute while a member answers polls and has not caught up.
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

**Fix.** The reply to a poll says that the member's catch-up is blocked, with the flag that has reported a failed write since K93. It is blocked if the peers that it has merged, and those whose last poll has not failed, form no quorum.
The volume then starts with that member as one of its 4 failures. Removing the wait would be no fix, because reads then fail.

A review had proposed to count the peers that are not marked as failing. That passes both tests too. But any poll from a peer, and any reply to a datagram, clears that mark, although neither merges a journal.
So the flag would come and go, and would stay off under the loss of large packets. The rule uses the result of the member's own last TCP poll instead.

**Cost.** None on a healthy cluster, and the wire format is unchanged. A member of 8072b2b does not report the condition.

**Tests.** `faults.TestUploadAfterASealOfAllVolumesBesideMembersThatCannotPoll` was the expected failure, which accepted any upload error. `readbarrier.TestMemberThatCannotPollIsNotJoining` fails only the TCP polls.
The history checker passed one round of its case.
