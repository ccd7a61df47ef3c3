# K116: a returning directory undid confirmed boots

**Found by** a developer (a model), from reading.

**Cause.** A start took `peers` from the first directory with an intact copy, and the next probe overwrote the others. If that directory had been
out of service, the member forgot the boots that it had confirmed meanwhile, although it still had their record. It could then grant
to a superseded replica, whose log answers a false 404. `salvage` lost records in the same way, which only keeps files.

**Fix.** The owner of each file merges all distinct copies and writes the result. Until then, probes leave them alone.
A server that starts with only the outdated directory still counts as an old disk.

**Cost.** None.

**Tests.** `gossip.TestReturningDirectoryUndoesNoConfirmedBoot` failed before. `filedrop.TestReturningDirectoryUndoesNoSalvageRecord` covers the
other file. The false 404 was not reproduced: it also needs enough such members, before gossip corrects them.
