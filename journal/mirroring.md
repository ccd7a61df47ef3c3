# Mirroring between two sites

Other pages: [slow links](mirror-transfers.md), [what the lag proves](mirror-claims.md), [the attachment and the deletes](sites.md), [the import](backup.md), and [the fence of a lost volume](backup-fence.md).

## Problem

Each site must get the other's uploads within seconds and under the same IDs, and never take "not copied yet" for "does not exist".
A volume is two growing sets, needles and tombstones, so every copy is a union. No queue and no durable cursor exists that could be lost or could skip a failure.

## Parts

| Package | Job |
| --- | --- |
| `master/mirrorsync` | The leader lists the changed volumes of both sites every 200 ms. It creates the missing ones, imports differing tombstones, tells the planner what the peer has, and computes the lag |
| `rules/lifecycle/mirror.go` | When a mirror or its origin freezes, and when an encode imports |
| `server/mirror` | Lists a volume to the peer, and copies the origin's log into a writable mirror |
| `volumesource/peersource` | The peer as the source of an ordinary import |
| `router/fallback` | Reads and listings at the peer, and `durability=both-sites` |

A *mirror* is a volume with an `Origin`. It is writable, with three logs, while its origin has logs. It takes no upload, stores no upload mark, and its logs prove no absence.
Once the origin is sealed, the mirror freezes, and its encode adds the needles of the origin's index that its logs lack. Only that makes its index complete.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The gate of a new mirror | None. The source answers only once a quorum holds an epoch with the caller's attachment, and after a full sync. So a copied needle was undeleted then, and each later delete needs this site | `NeedsTombstones` and a job for each new volume. No delete is acknowledged under that flag, so a refill would have stopped the deletes of the surviving site |
| Push or pull | The mirror long-polls the origin's log, and reads each needle | A push from the upload path, which would still need the comparison after every failure |
| Where a needle is read | At the replica that has listed it | Through the router. A hedge to a replica that has not received the needle yet returns "not found", which looks like a delete |
| Which replica copies | The first that answers probes and reaches the peer. It appends to all that answer | The primary, with all three logs. One dead replica then stops its volume for the 30 s until the freeze. Freezing at once would seal volumes of both sites at each restart |
| When a mirror freezes | After the origin's seal, on a detach, or for any ordinary reason. The origin then freezes too | When it has drained a frozen origin, which needs a proof of "drained" that the origin's index gives anyway |
| What is final | A complete index, or the sealed volume of an origin without an upload mark | Also a frozen, caught-up log. It may list unacknowledged needles that no read returns |
| Reading sealed needles | `ExportNeedle`: the owner reads in the class of a job, without a barrier. After any failure, an ordinary read | Ordinary reads alone. The destination of a refill is idle, so its pacer would not protect the clients of the source |
| A needle that the peer cannot return | Omitted after two failed reads, each followed by a successful sync of the volume, and for at most 64 needles of a job | Omitting after any failure: an outage of the peer would commit an empty index |
| Importing an incomplete volume again | After a job has compared the two indexes, once for each pair of generations | Whenever the peer's generation changes. Two incomplete copies would import each other forever |
| Tombstones of failed deletes and canceled uploads | A job, if the digests differ and the peer's has been stable for 2 heartbeats, or after 30 s | Any difference of 2 heartbeats, which was my first rule. At 50 deletes/s it started needless jobs |
| Listing the volumes | A cursor over the leader's decisions | All unsealed ones every second. During a refill that is all 30,000 |
| `both-sites` | The uploader waits until the mirror has pulled the needle into three logs | Sending the content to both. A token for uploads could then write a needle with any ID. It would save one round trip |
| The refill | Automatic. `restore --from peer --all --wait` waits for it, and restores the unreadable volumes | A command that must survive the loss of its leader |

The upload mark and the seal mark are tombstones that describe one cluster's files. They are not copied, and the reported digest omits them.

## The read fallback

A local answer is final, 404 included, because either site gives 404 only with a proof. The reader asks the peer:

- at once, if its cached placement cannot serve, the volume is unknown, or a mirror's log lacks the needle (`not_imported`);
- beside the local read, after 500 ms without a byte, unless an overloaded server has refused it;
- after any other local failure, except an overload or a refused token.

A server, whose map follows a detach, reads no detached volume at the peer. A client or a gateway cannot know that: its cache is stale exactly when its site is down.
It only refuses a copy that is from a backup and has never merged ([K1345](bugs/K1345-fallback-to-a-restored-site.md)).

An unsealed mirror cannot prove that its listing is complete, so its member fetches each page from the peer ([K860](bugs/K860-listing-at-an-attached-site.md)).

## Wrong guesses

- **That the replicas of a mirror notice a paused follower.** They send it nothing, so it never became silent, and its volume waited for the seal. They now probe each other every second.
- **That an overloaded read fails within 500 ms.** The router retries it for longer, so the first hedge moved an overload to the peer. The hedge now sees the refusals, and the bytes of a slow transfer.
- **That the age of a new mirror bounds its lag.** Its origin may hold older uploads, so it counts as pending until its first listing is stored.

## Measurements

`go test ./test/sites -run XXX -bench . -benchtime 1x` runs two clusters of 30 servers on one machine. `test/sites/distantnode` adds 60 ms to each connection between their nodes.
The figures are from 8 cores of a noisy machine, with the photos in the page cache and requests in an open loop. Each cell lists its runs.

| Target | Result |
| --- | --- |
| Lag of 5 s at p99, 2 servers killed | Toward the bad day 260 / 259 ms, at most 467 / 412. From it 260 / 259 ms, at most 314 / 263 |
| The same, 2 servers paused | Toward it 284 / 260 ms, at most 1,975 / 2,849. From it 263 / 260 ms, at most 309 / 263 |
| Local read p99 within 10% | 2.77 ms, and 2.89 ms on a cluster without a peer, at 500 reads/s in 6 alternating turns |
| No failed read with 5 to 14 members down | None of 800 with 5, and none of 800 with 14. The p99 is 749 / 749 and 689 / 700 ms |
| A delete within 3 round trips | 1.2 / 1.3 at p50, and 2.4 / **4.2** at p99, so **not shown**. The 1,000 deletes start with cold connections between the sites, which may explain it |
| Reads at the surviving site | None of 3,000 failed. The p99 is 5.5 / 5.9 ms |
| Deletes within 60 s of the detach | 4.9 / 4.9 s |
| `both-sites` upload of 100 KB | 150 / 178 ms at p50, and 590 / 580 ms at p99, which includes new connections |
| Refill of 300 MB, from the start of `site attach` | 64 / 38 MB/s. These 5 and 8 s include the attachment, and its wait changed between the runs |

The lag is the time from an upload's acknowledgement until a client without a peer reads it at the other site, at 20 uploads/s in each direction.
The bad day here stops 2 of 30 servers and moves 5% of the shards, but it has no read load.

A random test ran for 90 s on two clusters of 17 servers with volumes of 2 MiB. It killed or paused 3 to 7 nodes of one site at a time, beside uploads, deletes and reads at both.
All 11,973 reads were right and within 2 s. Of 401 deletes 11 failed. Afterwards each site served every photo by itself.

## Limits and next steps

1. An import reads ahead 30 MiB, outside the memory limit of the jobs. For each data shard whose owner fails, it also holds a whole photo.
2. If a mirror freezes before its origin, the uploads between the two freezes arrive only after both seals and a second encode. That is minutes for 30 GB.
3. With one replica of a mirror down, a needle is on two logs. The third counts as a copy again once they have [filled it](bugs/K1341-partial-mirror-log.md).
4. A read of an unreadable volume waits 500 ms each time. A reader could remember that the peer has won.
5. Not measured: more than 30 servers, TCP's slow start and loss, cold disks, and the read p99 of a site that is the source of a refill.
