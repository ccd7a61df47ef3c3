# K80: Two replaced masters that return form a second Raft group

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** Two masters led at once, and `status` alternated between HEALTHY and UNREADABLE.

**Cause.** The two were a majority of the configuration in their logs, and nothing ordered it against the new one. Terms cannot: their recovery gets the higher term.

**Fix.** A configuration gets a version, as a *master set*. A leader issues one only if its configuration has changed, or every voter was started with it.
Masters and servers store the newest set. A master asks both before it votes, and stops voting and leading whenever a newer set omits it.
A master refuses the appends of a leader outside its sets, so the old group cannot capture the third master. A new log also yields to a group that has a leader.

A rule without an exception would have broken the restore of backups on their old addresses. So a whole set resumes if all its masters run
with matching flags and have seen no successor in the 15 s since their start.

Replaced masters that reach no other node still elect a leader, which has no server. In the test it stops within 3 s of the partition's end.

This fix caused [K130](K130-empty-masters-evict-the-live-ones.md), [K131](K131-minority-evicts-the-live-masters.md) and [K132](K132-one-backup-on-old-addresses.md), which have the current rules.

**Cost.** Optional fields in heartbeats, `peers` and `raft.db`. Each master polls the others twice a second, and a start can wait 1 s for silent nodes.
A restore on the old addresses takes 15 s longer. A cluster is protected once all masters run this program with correct `--peers`.

**Tests.** The scenarios `masters-two-replaced-*`, `masters-all-replaced-return` and `masters-backups-on-their-addresses`. `two_replaced_masters_return.py` passes: one leader and HEALTHY in 30 of 30 samples.
