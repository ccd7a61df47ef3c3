# K290: A replaced master that returns at once displaces its replacement

**Found by** a developer (a model) who repeated the case of a replaced master's return on real processes. It showed in 4 of 75 runs on loaded cores.

**Symptom.** `status` was HEALTHY with the new master among the voters, and the old one started less than 0.5 s after the new one. The new master then logged that it was replaced.
Once the old one was stopped, `status` was DEGRADED with 2 of 3 masters.

**Cause.** The logs confirm two mistakes, of which each suffices in one case.
The old master knew that it was replaced only from the next set, which the leader issues up to 0.5 s after the change. Until then it asked to join.
And the leader removed any omitted master that reported itself as excluded, which a new or restarted one does until its first check.

**Fix.** A master does not ask if its own set and the leader's contain it, and the leader's voters do not: the leader has then removed it.
The leader removes a running master only if a newer set omits it, as after a restore of backups. For one that is starting, it returns a temporary error.

**Remains.** An empty master with the old flags replaces a successor that is down. No fix exists: its request and every stored state equal those of
the documented move back to the old address. A cluster has no set before its first volume, so until then the same holds for a master on its old directory.

**Cost.** A new master that starts beside an excluded one waits until that one has been checked.

**Tests.** The scenarios `masters-one-replaced-returns-at-once`, `masters-one-replaced-empty-at-once` and `masters-replacement-crashes-at-once` fail without the fix.
`masters-backups-beside-replaced` covers the removal that must still work. On real processes, its script fails before and passes after, in the same three variants.
