# K107: a delete without a quorum failed after 10 s, and not 5 s

Found by an independent tester of the core (a model), with 5 members killed or paused.

**Cause.** The retry window bounded only the start of an attempt, so a second coordinator ran its whole timeout.

**Fix.** A coordinator first checks that 10 slots answer its polls, which fails within 750 ms. The caller repeats that for 3.5 s.
The rounds time out after 4.9 s, and if 5 members still answer the coordinator, its error tells the caller to try no other.

**Cost.** One more round trip at a coordinator that has no poll replies of the last 250 ms. A delete outlasts a loss of the quorum of 3.5 s, where it was 10 s.

**Tests.** `router.TestDeleteWithoutAQuorumFailsWithinFiveSeconds` fails without the fix. `journalsync.TestCoordinatorBlamesTheVolumeOnlyIfFiveMembersAnswer` covers the server's side.

**Rerun.** The tester's script: 503 after 4.9, 3.6 and 3.4 s.
