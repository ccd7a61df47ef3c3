# K2: servers that alternated between their directories returned a deleted photo or a false 404

**Found by** the project's own checks. Servers ran without one disk, and then started with only that one. Three such replicas
answered 404 for an acknowledged upload, and six such members returned a deleted photo.

**Cause.** All evidence that a file is outdated was in the data directories, so the remaining disk's `expected` was as old as its files.
A second fault had the same result: an empty journal is not recorded, and its replacement could get the same or a lower revision.

**First fix.** A server that has had several directories keeps a further copy of `expected` in the host's state directory, and writes it before it
confirms a delete or takes an upload. Exactly the outdated files then count as damaged, and the volume recovers when the other disk returns.
An empty journal keeps its revision when it is rewritten, and does not satisfy a record of that revision.

**Cost.** One more synced file, in parallel, for each new journal or log. A hung host disk delays those records for 10 s, once.

It failed if the host's state was lost as well, as when the disks move to another machine between the two runs. The disk and the host then hold
the same bytes as after the plain failure of one disk, so only an operator can tell the two apart.

## The record of the directories

| Option | Verdict |
| --- | --- |
| Mark every file after a loss of the host's state | A volume is unreadable for good if 9 members start that way |
| One server ID per disk | It multiplies the peers of a sync, and changes placement |
| Records on the peers | Unsound: two quorums may run on different disks of the same six members |
| Each directory records the set in service, and the host the current ones (chosen) | A start that can prove neither is refused. `datadir/startplan.go` has the rule |

A first search, in Python, had 11,714 states and refuted five weaker rules. The implementation differs from that model:

- The record is inside `expected`, so one write merges the list and stores the set.
- A start that the host cannot prove takes a new token. That replaces the erasure of the host's record, which an unwritable host could not perform.
- A directory gets its ID before any other set names it, and before it gets the identity. The model's IDs were given, which hid a refusal after a crash in the first start.
- A start waits only for the directories whose old record could prove a later start. Otherwise a slow directory just leaves the host's record until its write ends.
- A directory that the host's record does not name is refused even if its set is complete. A test showed that one which an operator had given up could start alone.
- A read-only directory proves nothing, although its list is readable: its record cannot be invalidated.

The Go search runs `planStart` with 3 directories, 2 hosts, an unusable host, wiped disks, stalled writes and a crash after each write. All 291,833 states take 51 s,
and have no outdated start and no crash that needs an operator. CI expands the first 15,000, within which each of 4 weakened plans fails.

**What the search missed.** It has no read errors. In the whole-cluster simulation, 6 seeds ended with a refusal although every directory was present:
one failed read of `expected` had given a directory a new ID, while the others still named the old one. The name of an empty file now repeats the ID,
and the host's set stands in for an unreadable one. `TestTransientErrorsNeverPreventAStartWithAllDirectories` failed before.

The default systemd unit had the state directory on the data disk, which would have voided the host's record. It now has its own.

**Cost.** A start needs `--accept-missing-directories` if a disk and the host's state are lost together, or if only directories remain that an earlier run lacked.
The host is written only when the set changes, instead of for each new journal and log. It no longer detects a rollback of all directories, which counts as an old disk.

**Limits.** These count as old disks too: a directory that left while the host took no write, one that was given up and returns alone on another host, and one whose `expected` is damaged while the host's state is lost.

**Tests.** `datadir.TestNoReachableStateStartsOnOutdatedDirectories`, `TestOutdatedDirectoryIsRefusedWithAndWithoutTheStateOfTheHost`, which was the expected failure, and `TestPowerLossAtEachCallOfAStartNeedsNoOperator`.
On real processes, 3 replicas that alternated and lost the host's state refused to start. With the option, 30 of 30 photos got 503, and none 404 (1 run).
