# K1380: after an unfinished attach, a restore from the peer still undid deletes

**Found by** an independent tester of the fixes of the recovery (a model).

**Symptom.** The survivor attached, lost volumes, and detached and attached again. `restore --from peer` then returned 40 of 40 deleted photos at both sites.

**Cause.** My fix of [K1340](K1340-restore-from-an-unmerged-peer.md) trusted the peer whenever the local copy had missed a detach. That shows that the local copy may lack deletes, and not that it has none of its own.

**Fix.** The peer's copy must have merged under the current number, or have detached after the local copy's last merged number, which bounds every period in which that deleted alone.

**Cost.** A peer of release 8072b2b reports no merged number, so a restore from it without journals needs the statement.

**Tests.** `mirrorsync.TestUnmergedPeerHasAllDeletesOnlyIfItHasDetachedLater`.
