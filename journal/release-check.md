# Release check

An independent tester (a model) followed the README, the changelog and the manual on real processes, on 3 cores of one machine, at commits e81ab1c2, e377cea7 and d8757977.
No check found a fault in the product or in its instructions. A review beside it found [K960](bugs/K960-distance-counts-as-congestion.md).

## Checks

| Check | Method | Result |
| --- | --- | --- |
| README | A fresh clone runs the README's lines and those that `cluster up` prints, and reopens the directory | Passed. The clone stays clean |
| Installed programs | The same outside the checkout, from `go install` and from the amd64 archive. With `--s3`, the AWS CLI also stores 20 MB and reads it after a restart | Passed. `--version` of `bellstore` and `bellstore-s3` names the commit, and the manual's links resolve in the archive |
| Rolling upgrade from f728bdf | 3 masters and 16 servers with their own addresses and host names, TLS, and volumes of 4 MiB. Each server restarts after `check-stop`. Halfway: a seal, SIGKILL of the leader and of an old and a new server, a compaction and a rebalance. Then 3 nodes get the cluster ID | In 3 runs, none of 11,794 operations of old and new Go clients failed, and no read took over 2 s. HTTPS got only connection errors, and no 503. No orphan |
| Rollback | One of those runs then returned every node to f728bdf under the same load | Passed |
| Data of b3288a9, 9004693 and f728bdf | Each release writes compacted, sealed and unsealed volumes with deletes, and stops; in one run by SIGKILL. Today's program starts with the old arguments. It reads, lists, scrubs, seals and compacts, restarts, and reads with 4 servers killed | Every first answer was right: 220 to 380 live and 140 to 180 deleted photos per run |
| Their manifests and backups | `put --manifest` is repeated. The backup script of the release's own manual runs twice, and `put --verify-names` imports its directory | No duplicate. b3288a9's manifest needs `--base`, as the changelog says |

A build that ignored one tombstone in 8 failed the checks of the rolling upgrade and of old data.

**Not checked:** systemd and ssh, the arm64 programs, an operator's own certificates, manifests of URLs, and PostgreSQL.

## Review of four fixes

| Fix | Experiment | Finding |
| --- | --- | --- |
| [K890](bugs/K890-https-burst-is-refused.md) | Its test fails without it. 10 bursts of 2,000 HTTPS reads of 20 KB, each to another server, got no 503 and took 1.3 to 1.7 s. The driver shared the 3 cores. No gateway was tried | Every path that closes a connection also ends its count |
| [K891](bugs/K891-slow-search-delays-a-failure.md) | 5 mutations. A client with outdated addresses and round trips of 100 to 450 ms read in 0.4 to 1.8 s | No test failed if a new route never extended the deadline; one does now. None fails if a read that has a route does not wait for its first search. The tester found no scenario in which that wait matters |
| [K892](bugs/K892-listing-judges-by-an-old-answer.md) | Its test fails without it | By reading, an unresponsive master adds 3 s to a listing that fails |
| [K850](bugs/K850-congestion-collapse.md) | Its test passed 100 of 100 runs after the fix of K960, with 29 or 30 of 30 reads/s and 19 to 135 missed reads | K960 |

## Tests that had been weakened

| Test | Decision |
| --- | --- |
| An emptied server's slot may move in `upgrade` | The product spreads rebuilds from a server with 2 or more, on purpose. That test stays. A new one removes one shard per server, and lets no slot move |
| A large photo could take 6 requests instead of 4 | It takes 5 in each of 100 runs, which is now the limit. With at most 2 hedges, a read behind 4 stalled disks fails. The test had counted the bytes before the hedges read any. It now counts them afterwards, and allows 2 times the photo instead of 3; they are 1.6 times |
| K850's test is not deterministic | That remains, because the order of its goroutines varies. Its limit rose from 24 to 27 reads/s |

## Repeated and dead code

Nearly all repeated lines outside tests are imports, declarations and the setup of commands. Two copies of the directory lock and two loops over index pages were merged.
`deadcode -test` finds only two examples. `datadir.Open` and `tombstone.Open` are one-line defaults that only tests call, and stay.
