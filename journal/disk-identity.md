# A disk's state follows its ID

## Problem

The [list of added and drained disks](changing-disks.md#remembering-an-added-disk) was keyed by path, and the host's copy was found by a digest of the host name and the paths.
Operators change all of those ([K1042](bugs/K1042-added-disks-are-forgotten.md), [K1043](bugs/K1043-disks-inherit-the-state-of-a-path.md)).

## The list

| Option | Verdict |
| --- | --- |
| A state file on each disk | A failed disk that is given up takes no write |
| Key the list by directory ID | An addition must be recorded before its directory has an ID, and an empty path has a state too: drained, not failed. It would also need a new format version |
| Keep the paths, and add the ID to each entry (chosen) | An optional key, so 8072b2b still reads the list. A start moves each entry to the path at which it finds the ID, and the versions merge as before |

A drained disk has no ID, and must not keep one: an outdated sibling whose set names it could then start. It is known by having the server's list and nothing else.

An entry of 8072b2b has no ID, and takes that of the disk at its path in the first start. A drained one whose disk is gone never gets an ID. It applies only to a disk that has siblings, and that none of their sets names, as after a drain.
If the upgrade and a move are one step, a running drain stays with its path, and the old path of an added disk shows as failed until it is drained. No file is lost by either.

## Finding the server

If no configured directory names a server, the start reads every list in the state directory. Several servers may share that, even across machines, so a list must be related to this start, and the disks decide.
Only the list of each server's last start counts.

| A list with | Its directories | Result |
| --- | --- | --- |
| One of the configured paths, or the same listen address | One has that server's identity | That server starts, unless that would leave out one of its configured directories ([K1430](bugs/K1430-new-server-takes-a-siblings-identity.md)). Two such servers are an error |
| One of the configured paths, and no other cluster ID | An added one is absent, unreadable or unmounted | Refusal |
| The same | All are present and empty | A new server, as after a wipe |

An unreadable list, a drained disk or any failed directory is a refusal too. `--accept-missing-directories` is the operator's statement that the earlier server is lost.

Refusing beside any list of the host whose disks are not locked was rejected: a new server could not start while a sibling is stopped, and the test of the lock could fail the sibling's start.
So a start that shares neither a path nor the address with an earlier one is a new server. It changes none of the earlier disks.
