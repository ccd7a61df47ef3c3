# K374: Servers of an earlier release widened salvage records

**Found by** reading the code (a model), and reproduced by a developer (a model) on real processes.

**How it showed.** `retire --discard-unsalvaged` gave up an unsealed volume during a rolling upgrade. Its 3 replicas returned, and their logs were erased, although no record should have covered them.
It took live members of 9004693, even if they were upgraded afterwards, or replicas that returned with that release.

**Cause.** That release stores a record without `IsLocal`, `HasDamagedLog` and `RetiredEpoch`, each of which keeps files. It also ignores `IsLocal` in the record of a peer.

**Fix.** A record that may need one of those fields travels in a new method, which an earlier release refuses. The command then fails and names the server.
A server shows its peers only a record that covers their files. On real processes, 0 of 3 logs survived before the fix in both cases, and 3 after it.

**Cost.** Until every live server is upgraded, these fail after saving their photos and release no file of such a server: the discard of an unsealed volume, a salvage of logs that loses photos,
and a salvage of a retired volume. `check-stop` can name that volume meanwhile, so the operator must [restart those servers](../../docs/operations.md#upgrade-or-restart-every-node) regardless.

A record that the command of 9004693 has sent, or that a server stored before this fix, keeps the meaning that it has in that release. Nothing in it shows what it lacks.

**Tests** that fail without the fix: `salvage.TestEarlierVersionGetsNoRecordThatItWouldWiden` and `filedrop.TestEvidenceOmitsARecordThatCoversOnlyItsServer`.

**Later.** Rolling upgrades now start from f728bdf, so only the new method remains, and the command of 9004693 can store no record. The code that chose a method, and both tests, are gone.
A server marks each record whose log it has checked, and a stored record without that mark covers no log unless it covers every file (`filedrop.TestPartialRecordOfAnEarlierReleaseCoversNoLog`).
A discard that 9004693 has stored still covers the servers that return, as its operator was told then.
