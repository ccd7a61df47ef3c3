# K1006: a change of leader removed the guard of `site detach`

**Found by** an independent tester of the two sites (a model).

**Symptom.** A returning site knew that its peer had detached. After a restart of its leader it showed `attached`, accepted a detach, and returned 40 of 40 deleted photos.

**Cause.** The peer's number lived in the leader's term. The servers still knew it, but the leader counted only those with a lower one.

**Fix.** The leader commits that the attachment is superseded as soon as the peer or a local server shows it. A detach also asks the servers, and needs one that has heard the *current* number since its start.
That covers masters that have lost their log, and a site that was stopped throughout, which the manual had excluded.

**Cost.** A site whose servers have all restarted needs `--accept-missed-deletes` even if the other has not detached.

**Tests.** `sites.TestDetachIsRefusedWhileThePeerRunsOrMayHaveDetached`.
