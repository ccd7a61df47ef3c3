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
