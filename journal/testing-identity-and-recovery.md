# Testing the cluster ID, recoveries and listings on real processes

A tester (a model) who wrote none of the code checked the [declared recovery](configured-cluster-id.md) and the [provable listing](provable-listing.md).
Each cluster had a key, 1 to 5 masters and 14 to 28 servers on one machine. Most runs sent reads, uploads, deletes and listings meanwhile.
A read had to return the exact bytes, or 404 after a delete. A listing with exit status 0 had to hold every live photo. No read took over 0.4 s.

| Schedule | Reads, none failed | Result |
| --- | --- | --- |
| Rolling upgrade from f728bdf with 1 and 3 masters, also after a recovery, a replacement, and new addresses. Gateways of both releases | 7,644 | Held, with 461 uploads and every listing |
| Failovers between both releases, a wiped master of f728bdf, and a recovery from its backup while 10 servers still had that release | 4,828 | Held |
| `recover` from empty directories, backups and declared backups: twice, on two masters, started last, on new addresses, with old masters returning, and 14 random mixes with crashes | 21,121 | Held |
| From 3 masters to 1 and back, and a first start on a wrong address | Not counted | Held. The wrong address needs a second `recover`, as the log says |
| `recover` under 25 kills, of which 10 hit it, 10 kills of the first start, concurrent `init`, and wrong IDs, keys and directories | No load | Held |
| Two clusters with one key exchange the addresses of their masters and of 2 servers. Eight commands with 6 kinds of credentials and endpoints | 2,753 | Each kept its own servers and photos |
| `drain` and `--cancel` with older copies of the server's disk, master backups, a stopped server and an unmounted disk | 14,859 | Held |
| 14 servers replace 14, which then return with a master backup | No load | `list` failed while those of the second 14 were absent |
| `--force` with half of 28 servers and the old masters paused | No load | Held |
| DNS fails, is silent, or is outdated for masters | 7,042 | [K471](bugs/K471-masters-exit-on-outdated-dns.md) |
| Paused masters resume after a recovery | No load | [K472](bugs/K472-resumed-master-confirms-a-listing.md) |

[K470](bugs/K470-change-of-masters-looks-like-a-recovery.md) came from reading.

## Seen, and left

- A wiped master whose `--peers` name only itself waits, and logs that flag. It does not follow the leader that calls it.
- When an unmounted disk returns, the ID that its server had meanwhile waits for `--repair-delay`, because only an empty server ends that wait.
- `drain --cancel` of a drained server of f728bdf reports success, although the server stays drained until its upgrade.
- A master on a server's directory, or the reverse, is refused, but leaves a few files there. The owner started as before.

## Not tried

Partitions by packet filters, in which both groups of masters lead: the paused old masters learned of the recovery from requests that had waited in their sockets.
Power loss during `recover`, and wrong clocks.
