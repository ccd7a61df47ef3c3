# Servers verify drop orders

## Problem

One flipped bit in a master's log turned a sealed volume's state into an unknown one. A `default` branch treated that as retired, and
14 servers erased their shards. The servers compared an order only with the order's own placement, so any wrong placement justified its drops.
Three more faults had that root: `retire` erased shards that no salvage had read, a new volume with a colliding ID erased the older one's, and a
delayed order could erase a log that had changed since its check.

## What a member can confirm

| Option | Verdict |
| --- | --- |
| 10 members confirm the epoch | They persist any committed placement, a wrong one too. It proves only that the master repeated itself |
| They also hold intact shards of its generation | Not enough: a colliding volume, or an abandoned encode of an old log, has 14 intact shards and lacks the photos |
| The manifest names its parent generation | Needs a format change, covers no stored shard, and trusts the sources that the master chose for the encode |
| The server also compares the file's needles with the members' index and tombstones | Chosen. It holds for logs and shards alike, and needs no version in the order |

The comparison goes to one witness for each distinct journal, the local one first. So a compaction normally sends no needle over the network.

Wrong guess: that the comparison can be strict. An abandoned encode may hold an upload that was never acknowledged, and whose only log is gone. Its shards would
stay for ever. A complete index therefore suffices, if it shares a needle with the file. Tombstones do not count for that, because colliding volumes share a journal.

A former member may hold a tombstone that no member has. To demand it of 10 members would keep that journal for ever, so the server sends its tombstones to them.
An unacknowledged delete may take effect at any time, so that breaks no promise.

## Two servers that rely on each other

A wrong master can tell each of two holders of a shard that the other one is the member. A witness must therefore hold exactly the order's placement, and
a server erases only while it has no other. The witness's copy can then go only under a later placement, for which the first server's file no longer counts.
`crossed-drop-orders` erases both copies without this.

## Relocated shards

A shard of a retained generation blocked `disk drain` for as long as its volume was incomplete: no member has its needles, so nothing could release it.
The server now copies it to another disk. The original may go once the same server has a verified file of the same generation and shard index, with a higher install ID.

| Option | Verdict |
| --- | --- |
| The server erases the original after the copy, without an order | A second way to erase files, outside the 10 witnesses and the fence |
| Any other verified copy suffices | One order that names both files erases both |
| The copy has a higher install ID, and the order still needs 10 witnesses | Chosen. The highest verified file has no such copy, so one always stays |

The witnesses confirm only the placement here. The evidence is local, so it must hold at the erasure, under the lock that admits one at a time. The first version
checked it only when the order arrived ([K880](bugs/K880-relocated-copy-fails-before-the-drop.md)).

**Model check.** `relocations-of-retained-shards` retains exactly the 10 shards that an omitted photo needs, relocates 6, and damages a copy at a random time, with or without a restart.
A wrong master meanwhile orders the drop of every file. Each of 4 planted bugs loses the photo with the first seed: a copy of any generation, of any install ID, an unverified one, and no second check.
`relocations-under-random-faults` relocates the files of all generations beside the swarm's faults. Without a planted bug, both pass 3,000 seeds.

## Retired volumes

| Option | Verdict |
| --- | --- |
| The masters commit the list of salvaged files | A wrong master can then erase a healthy volume with one record |
| The server refuses while 10 shards survive | It blocks the retirement after a second, complete salvage, and a wrong placement hides the members |
| The command stores the record on each server | Chosen. It also survives the loss of the masters' log |

A record from b3288a9 does not exist, so such a volume needs another salvage. Journals stay after a salvage that lost photos, because a later one needs 6 of them.

## A refused drop must not stall the volume

The planner starts no move and ends no operation while a live server has obsolete files. A shard that stays for good would have blocked all of them. The server
reports it as irreplaceable, and the planner then only repeats its order every minute.

## The master's rules stay

Eleven mutations of the planner, or of the server's local checks, no longer break their scenario, because the verification makes up for them. They now run against
a server that trusts its orders. None of those rules was removed: the planner asks for 14 shards where the server asks for 10, and the server has to refuse less often.

## Checksums and unknown values

Each frame now has a checksum over its header and message, so an order is covered from the Raft log to the journal. States, job kinds, operation kinds and health fail
to decode if they are unknown. The `exhaustive` linter listed 16 switches. They classify errors, count, or select on values that never cross a wire, and none erases
or commits in a default branch. It stays off.

## Limits

- A wrong placement can still make a volume unavailable. Fencing it cannot be undone, but its files stay for a salvage.
- A wrong job is outside this check. An encode that a wrong master gave too few logs is incomplete, so the logs stay.
- The flag of `acknowledge --drop-files` does pass through the master. The server honours it only for damaged files.
- A shard of a colliding volume whose own index is damaged cannot be told from an obsolete one.
