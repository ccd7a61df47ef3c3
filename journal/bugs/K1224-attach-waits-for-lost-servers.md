# K1224: a returning site that has lost most of its servers cannot attach

**Open.** It costs availability, and loses nothing.

**Found by** the [simulation of two sites](../site-simulation.md), in seeds 24 and 42.

**Symptom.** The leader of a returning site has restarted after the loss of 10 or more servers. Its attach waits for their drain, the drain for the restore of their volumes, and that for the attach.

**Cause.** A leader announces an attachment only once it knows every volume. The refusals of [K1005](K1005-retirement-undoes-deletes.md) and [K1222](K1222-accepted-loss-beside-the-peer.md) also closed the way out, a retirement.

**Done so far.** Those refusals now apply only while the peer's copy has this site's attachment, and seed 24 passes. Seed 42 still failed: a restore that has started before the attach gives a volume
a quorum, so it cannot be retired. `salvage --accept-lost-deletes` should end that, which I did not run. Replacing the whole site avoids the state.

**What a fix needs.** A leader that may lack volumes could follow a *higher* number of its peer safely. Only its confirmation of an earlier one needs the complete map. The model must show that first.

**Tests.** `go test ./test/wholecluster -run TestSites -first-seed 42`. It takes 2 minutes and is not deterministic.
`attachsync.TestLeaderWithAnIncompleteMapFollowsALaterAttachment` shows only the cause, and is expected to fail.
