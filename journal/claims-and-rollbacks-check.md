# An independent check of claims, rollbacks and relocated shards

The tester wrote none of the code. All runs were on 5 shared cores of a noisy machine.

## Recorded histories

8 runs had 3 masters and 14 to 18 servers in network namespaces, with TLS, on file systems that lose unsynced writes. Two of them began on f728bdf and were upgraded.
They had 83 rounds, 118,000 reads, 14,000 uploads, 5,400 deletes and 1,959 calls of `status`. No run had wrong bytes, a false 404, a wrong listing, a crash or a round that did not heal.
A deleted photo was served only between `accept-rollback` and the repeated deletes, as documented.

| Rule | Faults | Result |
| --- | --- | --- |
| [Claims](boot-claims.md) | An earlier process coordinates a delete with 9 members, 4 of which may just have lost power. Duplicates beside a move | The delete failed 4 times of 4 |
| | 1, 5 and all other servers restart beside 4 dead or silent ones, with and without masters. Repeated power losses of 6 to 17 servers | Once they were ready, reads failed or exceeded 2 s only in one volume, which `status` showed as unreadable while the 4 were down. They probably had its 3 logs |
| [K705](bugs/K705-rollback-of-all-holders.md) | 1 to 14 servers return to old disks: with or without the host's state, before the others, and with a power loss afterwards | With 14 servers, 9 healed alone and 10 blocked every older volume. `accept-rollback` took at most 1.2 s, 14 times. One false alarm: [K881](bugs/K881-false-alarm-of-lost-deletes.md) |
| | Power losses, up to 4 old or wiped disks, moved disks, old masters and upgrades | No alarm |
| [Paced epochs](control-bursts.md), K840 | Volumes of 1 MiB, with seals, moves and compactions, while leaders and servers are killed, paused or cut off | No failed or slow read. Without faults, 101 of 101 calls of `status` were healthy |

While a volume was blocked or unreadable, 13 reads took 4 to 5.2 s to fail, and one batch of deletes 10.3 s. All but 2 of those reads were around a power loss of the whole cluster, with the cores over 80% busy.

## Single cases on real processes

| Case | Result |
| --- | --- |
| K14: 7 members, 3 former members and no master | Every live photo was read, and every deleted one was not found, also after the 3 had restarted |
| K711: the replicas return to a retired volume, and the leader restarts | `check-stop` and `drain` refused, and `salvage` recovered every photo |
| K388: two pairs of racks are cut apart | `check-stop` refused 3 s after the cut, and again 25 s later |
| K841: f728bdf starts after `accept-rollback` | It refused the log, and this release opened it again |
| A restart between the copy of a retained shard and its drop | [K882](bugs/K882-restart-stalls-the-drain-of-a-retained-shard.md) |

K18 was checked in memory: in 400 random logs with merged, reversed, shuffled and repeated ranges, the search found every acknowledged needle after a torn power loss.
The review of the [relocation rule](verified-drops.md#relocated-shards) found [K880](bugs/K880-relocated-copy-fails-before-the-drop.md).

## Tests that had become weaker

- Five mutations ran only together with an overlapping rule. Alone, the three of the boot query failed no test of `readbarrier`, `gossip` or `replica`. Each of the five now fails a named unit test.
- A restarted member waits 100 ms for refusals, so it no longer took part in the second round of the delete's unit test, which then passed without the check of the boot IDs.
- A read across an epoch change had got 500 ms instead of 120, the read of K14 two minutes instead of 2 s, and the search of K18 skipped 6 needles of 7. None of that was needed.

## Not tried

Machines that are restored with their memory, a rollback of 10 servers while some still run f728bdf, a large unscanned log on real processes, and offers beyond 10,000 volumes.
Offers are repeated only every 7.5 s at 75,000 shards, so by calculation a member that restarts can lack them for that long.
