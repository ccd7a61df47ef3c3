# K2: servers that alternated between their directories returned a deleted photo or a false 404

**Found by** the project's own checks. Servers ran without one disk, and then started with only that one. Three such replicas
answered 404 for an acknowledged upload, and six such members returned a deleted photo.

**Cause.** All evidence that a file is outdated was in the data directories, so the remaining disk's `expected` was as old as its files.
A second fault had the same result: an empty journal is not recorded, and its replacement could get the same or a lower revision.

**Fix.** A server that has had several directories keeps a further copy of `expected` in the host's state directory, and writes it before it
confirms a delete or takes an upload. Exactly the outdated files then count as damaged, and the volume recovers when the other disk returns.
An empty journal keeps its revision when it is rewritten, and does not satisfy a record of that revision.

**Cost.** One more synced file, in parallel, for each new journal or log. A hung host disk delays those records for 10 s, once.

**Still open** if the host's state is lost as well, as when the disks move to another machine between the two runs. The disk and the host then hold
the same bytes as after the plain failure of one disk. Two rules for that state were considered and not built. Marking every file as damaged makes a volume
permanently unreadable if 9 members start that way together. Refusing to start breaks the promise that a failed directory costs only its own files.

**Tests.** `datadir.TestHostShowsThatTheRemainingDirectoryIsOutdated` and `tombstone.TestJournalInTheDirectoryThatThePreviousRunLackedIsDamaged`.
`datadir.TestOutdatedDirectoryIsDetectedWithoutTheStateOfTheHost` is the expected failure.
On real processes, both cases now give 503, and the right answer once the servers or disks return.
