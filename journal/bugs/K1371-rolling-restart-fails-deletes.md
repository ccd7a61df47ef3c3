# K1371: takeovers overlapped in a rolling restart beside dead servers

**Found by** an independent tester of the fix of [K1004](K1004-three-duplicates-return-deleted-photos.md) (a model), on real processes. With 3 of 14 servers dead, the manual's rolling restart failed 15 of 158 deletes and 57 of 158 uploads.

**Cause.** Beside an absent holder, a restarted member confirms no delete for 3.3 s. `check-stop` counted it at once, so the next server stopped a second later, and the waits added up beyond a delete's timeout.

**Fix.** `check-stop` counts a member only after its takeover, and so refuses a stop that needs it.

| Option | Verdict |
| --- | --- |
| No takeover after a restart on the same address and paths | A failover of a virtual machine in a stretched network keeps both, and is the case that the takeover is for |
| Keep the server unready | After a power loss with one dead server, a load balancer would have no server for 3.3 s, although reads work |

**Test.** `readbarrier.TestMemberSyncsNoFurtherEpochBeforeItsTakeover`.
