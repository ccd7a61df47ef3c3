# Salvage

This is the first design, which gave the photos new IDs. [A salvage that keeps them](salvage-in-place.md) has replaced all of it but the fence of `retire`.

## Problem

Below 10 members a volume has no lease, so it serves nothing, and the master may issue no epoch. With 9 of 14 servers left,
about 64% of its photos are still whole in surviving data shards. `status` stayed `UNREADABLE` for ever, and the files kept
their space. Copying the photos out is easy. The hard part is that no copy may be of a photo whose delete was, or will
be, acknowledged.

## The fence

| Option | Outcome |
| --- | --- |
| Raise the master incarnation on the survivors | Rejected without building: it stops only orders. Deletes and uploads need no master |
| A new journal record that a member checks before each grant and confirmation | Rejected without building: a format change, a new rule in the lease protocol, and no way to reach a server that returns later |
| An epoch whose placement has no members | Built |

The states `salvaging`, `salvaged` and `retired` make `Placement.Holders` yield nothing. A server that persists such a
placement is a former member, and the existing rules already say that a former member grants nothing, confirms nothing and
keeps its files. Sync, the map stream and master recovery spread it like any other epoch. Once 6 members hold it, at most
9 slots remain, the target of a move included. The same 6 journals hold every acknowledged tombstone, by the argument that
catch-up uses.

It is the one epoch that is issued without a lease quorum under the previous one. That rule keeps consecutive quorums
intersecting, and this epoch has no quorum. [The simulation](simulation.md) and tests on real processes cover it.

## Who reads the photos

| Option | Outcome |
| --- | --- |
| Encode the surviving photos into a new generation, so that IDs stay valid | Rejected without building: it replaces 5 or more slots in one epoch, which the lease argument does not cover |
| The command reads as a node and writes files | Built. It reuses the encoder's catalog and readers, so it also decodes when 10 shards have returned, which limits the harm of a salvage that was started too early |

## Decisions

- A photo counts as lost only if every live server has replied. A timeout fails the run, because `retire` would otherwise
  delete a photo that was readable.
- The end of a run is committed as `salvaged`. With only two states, `retire` after an interrupted run would lose photos.
- A retired placement stays in the map. Without it, a returning server's old placement would be adopted as an
  unreadable volume.
- A sealed volume's member with no shard and no lease since its start does not count toward the 6. It may have lost the
  journal with the shard, and a recreated journal looks intact. An unsealed volume has no such evidence, and neither has
  a disk that was restored from a backup. Both remain limits.
- A record covers no shard that is corrupt when the salvage starts, or when its server stores the record. The command first exported
  every journal a second time to learn the latter, which the server already knows.

## Undecodable blocks

A block has 4 KiB, and a photo's first and last blocks hold other photos too. The encoder omitted every photo that touched a block with fewer than 10 intact
shards, even one that reads were still serving. The salvage had a fallback of its own, which accepted all corrupt blocks, and so always took the photo's own shard.

Both now use one search, in which the photo's checksum decides. In a block with too few intact shards, it accepts the photo's own shard, then each
other shard, then all others. That finds every photo that is intact in its own shard. If exactly 5 shards are bad in one block, it also finds every photo that is intact in any of them.

| Option | Outcome |
| --- | --- |
| Try every subset of the corrupt shards | Rejected without building: up to 1,001 reads of a record, and it only helps with 6 or more corrupt shards |
| Vote on each byte | Rejected without building: by chance, two wrong candidates can outvote an intact one |
| Accept corruption in all blocks of an attempt | Rejected: it loses a large photo whose own shard is also damaged in a decodable block |

A truncated shard loses its block checksums first, and a damaged header keeps a shard from opening. These reads need neither: any other shard's manifest gives the offset.

One wrong guess: that the same flip at one offset of 5 shards destroys 5 photos. The errors cancelled in one decode, and the search recovered that photo.

The sweep had never damaged shards during an acknowledgement. It now does so on 10 members, in 32 cases. The code before the fix erased an intact photo in 16 of them.
Damage to only the 5 members whose photos the operation corrupts found nothing.
