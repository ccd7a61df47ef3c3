# Claims: an earlier process confirms nothing for its successor

## Problem

[The read quorum](read-barrier.md) counts one stale slot for each duplicate process. [K721](bugs/K721-successive-duplicates.md) showed a stale slot without one: the earlier process E confirms a delete
and stops, and the later boot L, which had caught up before, lacks the tombstone. The same holds for an epoch that E reports as synced while L stays behind.

## Design

1. After its catch-up, L asks its peers to store its final version. Its slot is *claimed* once 9 of them have had it on disk at one instant, and L has merged their journals since. That takes two rounds, as a delete does.
2. A confirmation lists the versions that its sender knows. The coordinator drops that of a process with a later boot. A witness also refuses the full sync of E, so E reports no epoch.
3. A catch-up merges the versions, so old disks and new members become witnesses before they confirm anything. A sum in the query keeps that free while the address books agree.
4. An unclaimed slot counts only toward 10 slots. That quorum tolerates 4 stale slots beyond the 5 of a move.

The 9 witnesses share at least 4 servers with the 9 that confirm beside E, and at most 3 of them are on old disks, because E is the fourth. One of them either reveals L, or had the tombstone when L merged its journal.

A healthy read costs the same. A confirmation has about 130 bytes more. A start has one more round of polls, and each peer writes `peers` at once, not within 500 ms. A join needs no further round.

## Options

| Option | Verdict |
| --- | --- |
| Versions in the confirmations, and nothing else | It fixes the reported case. Witnesses that restart, or return to old disks in turn, reopen it: `successive-duplicates-with-*` |
| The catch-up waits until 9 peers have stored the boot | Simpler, but 5 members that cannot write would keep a restarted one from serving. Rule 4 costs those reads 3 more polls instead |
| Only a boot on another address or location makes a claim | A clone of a whole machine has neither |
| A boot mark in each journal | A write for each volume and member at every start |
| Both holders of a moving slot must confirm | It removes a stale slot in every case. But a fifth failure during a repair would then stop the volume for good, which is far likelier than K721 |
| A read quorum of 8 | See below |

**Wrong guess:** that the polls of the catch-up could carry the claim. The version is raised only afterwards, and E may have a higher one than those polls had.

## What no protocol with a read quorum of 7 can do

Exchange the two processes: L confirms and stops, while E still runs, cut off with 4 members and the source of a move. A machine that is then restored with its memory is the seventh stale slot.
These 7 receive the same messages as in a history without L and without the delete, in which they must serve. And the delete must succeed, because 10 slots work, one of them through a move's target.
So E must count as a duplicate for as long as it runs, whether or not L does. The [assumption](../docs/guarantees.md#assumptions) now says so. This is reasoned, and was not run.

A quorum of 8 would tolerate that case, and any two duplicates at once. A read already sends 7 polls, so it would only lose its spare, or pay an eighth poll to keep it. 7 members would serve no read.

## Limit

A member stores the versions of rule 3 with its next write of `peers`, within about 500 ms. Until then it still counts as an old disk.

## Checks

Six planted bugs, one for each part, return a deleted photo in the four `successive-duplicates*` scenarios. No scenario needs the claim's second round, which follows from the argument for a delete's.

The claims overlap with older rules. Five earlier mutations survived, such as "a delete has a second round": the versions in later confirmations also revealed the restarts. They now run without the overlapping part.
