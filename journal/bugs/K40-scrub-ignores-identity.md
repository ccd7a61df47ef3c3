# K40: the scrub ignored a corrupt `identity`, and the server did not start again

**Found by** an independent tester of the storage path (a model). After one flipped bit on each of 5 servers, clean scrubs and a restart, all 100 reads got 503.

**Cause.** Nothing verified the state files, and a server with one directory had a single copy of its identity.

**Fix.** Each scrub, and each directory's probe once a minute, reads every state file from the device and rewrites a damaged or outdated one from memory.
Each directory also has `identity-backup`, for damage that no running server has seen. The first probe after an upgrade creates it.

**Cost.** Five small reads per directory and check, and a second synced file for each new fence.

**Tests.** `datadir.TestScrubAndProbeRestoreEveryStateFile`, `datadir.TestOnlyDirectoryStartsWithAnyOneDamagedStateFile` and `wholecluster.TestFileFaults`.
On real processes, every server of the original case starts, and no read fails.
