# Checks of disks, archives, pages and repair on real processes

A tester (a model) that wrote none of this code ran 14 to 24 servers on a shared, noisy machine. Each had two data disks, and most a log device: ext4 on loop devices,
where a power loss discards unsynced writes. Each answer was checked for exact bytes, false 404s and returned deletes, and each HEALTHY against the shard files.

The real limits would take 16 million tombstones or 1,024 volumes to reach. So the random runs used a build with a resident limit of 1, checkpoints of 16 entries, pages of 2 reports and 2 descriptors.

| Run | Requests | Result |
| --- | --- | --- |
| 69 random rounds: a disk that fails, hangs, fills, or is wiped, unmounted or rolled back; drains and additions with kills and power losses; old disks that return; damaged journals; leader kills | 113,000 | No wrong answer. 3 reads got 503 in a power loss of all servers. [K701](bugs/K701-stuck-disk-changes.md) |
| All 15 log devices fail and return, or all servers start once without `--log-dir` | 4,600 | 503 meanwhile, and then every photo. Logs that return after the repair delay leave their volumes `incomplete`, as documented |
| 15 or 9 log devices are rolled back | 4,000 | [K700](bugs/K700-rollback-of-one-directory.md), [K705](bugs/K705-rollback-of-all-holders.md) |
| Both data disks of a server fail, and are replaced | 7,000 | `unwritable`, repaired, and in service again |
| A rolling upgrade from f728bdf with two disks each, adopting `--log-dir`, with a drain and a failed disk | 7,500 | Only requests to the restarting server failed |
| Pages of 2 reports every 400 ms, 4 servers that lose their shards, and 3 leader kills a round | 4,700 | No false HEALTHY or SAFE, and no false "down" |
| 1 to 3 disks of 24 servers fail at a job share of 25%, with leader kills | 7,100 | Never over 4 shards in a rack. The share survived, and the estimate followed the rate |
| Photos of up to 4.5 MB with power losses, then only one secondary's log, twice with a zeroed header | 1,300 | Every photo was read across the gaps |

**Do archives slow deletes?** 8,000 deletes and 4,000 reads from 16 threads took 89 s without archives, 89 s with a resident limit of 0 (13 loads on one server), and 93 s with checkpoints of one entry too (1,123 loads).
None failed, and no read took 2 s. That is about 130 requests/s, so it does not rule out failures at higher rates. With such checkpoints, a peer that is two deletes behind needs a load, which the real limits need 256 for.

**Wrong guesses.** A poll that is in flight when a journal loses its archive cannot grant afterwards, because the member joins again with a new sequence. One drain was refused for space: the power loss had undone my removal of the file that filled the disk.

**Not tried.** The real limits, hard disks, reads that hang (a frozen file system blocks only writes), TLS, a backup of archived journals, and the rebalance after a repair has put a second shard into a rack.
