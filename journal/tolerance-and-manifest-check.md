# An independent check of the failure tolerance and of the manifests

A model that wrote none of the code ran these on real processes: 14 to 20 servers on 4 shared cores, with packets dropped by nftables in a private network namespace.
It found [K520](bugs/K520-new-leader-forgets-cut-links.md), [K521](bugs/K521-put-uploads-a-temporary-file.md), [K522](bugs/K522-base-of-a-copied-manifest.md), [K523](bugs/K523-restarts-postpone-the-rack-tolerance.md),
and the last block of [K325](bugs/K325-restart-forgets-io-error.md).

## The failure tolerance

| Promise | Faults | Result |
| --- | --- | --- |
| The stated tolerance and SAFE hold | 9 patterns of 3 to 32 cut links: one-way, a cycle, rack pairs, a replica, and large packets only. Then the larger of the two numbers of servers was killed, the best connected first | Every link was found within 25 s. 3,000 reads were exact and under 2 s, and 140 deletes succeeded |
| HEALTHY survives a rack | Racks of 9, 4, 4 and 3. One was down during uploads and seals. After the automatic moves, each was killed in turn | HEALTHY 38 s after the return. 1,048 reads and 48 deletes succeeded |
| The rolling restart works | New masters over servers of f728bdf, three times, twice with volumes that depended on a rack | Every `check-stop` was SAFE at once. 9,474 reads through a gateway succeeded. 1 of 1,673 uploads, which went straight to the servers, lost its connection |
| No false cut link | Pauses of 2 to 8 s, repeated pauses, a pause of all nodes and of the leader, kills, and 4% packet loss, under a light load | None in about 260 samples of `status` |
| No endless work | 150 s with two pairs of racks cut one way, and 150 s with too few live servers outside one rack | The counts of new volumes, seals and moves were constant for the last 75 s |

One cut link can make every volume count as dependent on a rack, if each has a rack with 4 slots. That follows from the cautious rule for cut links, and it started no move.

**A wrong guess.** Two paused servers vanished without a log line in one run. They had been stopped when the shell that started the run exited. Six more pauses of the same servers did not repeat it.

**Not tried.** More than 20 servers, saturated links, full disks, the dashboard in a browser, and every possible stop of a pattern.

## Manifests

Each step counted the new photos in `list`, and most compared each file's ID.

- Manifests of f728bdf migrated in 6 layouts of manifest, working directory and links, with equal files, deleted photos, renames, swaps and reverted edits.
- 60 kills of a migration, of which only 2 hit its steps, led to no upload and no changed ID.
- Imports of both releases failed exactly the overwritten, swapped and deleted keys, with strong, weak and no `ETag`.
