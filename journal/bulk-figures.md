# Figures of the bulk commands

The manual published these, beside the method, until the commands moved to `internal/bulk`.

```sh
taskset -c 0-7 go test ./test/bulk -run '^$' -bench 'Commands/100000$' -benchtime 1x
```

It reports the time and the peak memory of each command, and the p99 of 500 open-loop reads per second beside it. `1000000` selects the larger size, which
takes about 25 minutes, and `Commands/1000000$/(idle|put-urls$|list)` a part. The steps before `files` need `put-urls`.

The 16 servers, the command, its HTTP source and the reader share 8 cores of a 32-core AMD EPYC virtual machine, and one disk. Photos have 1 KB and are in the page cache.
The target is a read p99 within 2x of the same run's idle p99, which is measured again once a server is down. A failed read is infinitely slow.

**100,000 photos**, commit 4b50a98. A cell lists both runs. Other work used 2.7 and 0.8 of the remaining cores, on average.

| Command | Seconds | Peak MB | Read p99, ms | Target |
| --- | --- | --- | --- | --- |
| None | | | 1.8 / 1.7 | |
| `put` of files | 37 / 40 | 28 | 2.6 / 2.7 | met |
| `put --from-urls` | 48 / 49 | 29 | 2.7 / 2.8 | met |
| `list`, writable volumes | 0.6 / 0.6 | 30 | 1.9 / 1.8 | met |
| `list`, sealed volumes | 0.6 / 0.7 | 30 | 1.9 / 1.7 | met |
| `get` | 11 / 9.8 | 29 | 2.4 / 2.1 | met |
| The same again, with nothing left to download | 1.1 / 0.9 | 26 | 3.4 / 2.3 | met |
| `delete -` | 7.7 / 7.7 | 29 | 2.5 / 3.1 | met |
| None, one server down | | | 2.5 / 2.3 | |
| `list`, one server down, second run only | 2.3 | 30 | 3.5 | met |
| `delete -`, one server down | 9.7 / 9.7 | 68 | 4.8 / 3.7 | met |

**1,000,000 photos**, commit cb75b29, one run. Other work used under one core, except in the rows marked *shared*, where it used 5 to 6 and the disk.
Rows with an idle p99 of 2.2 are from a run of 4b50a98.

| Command | Seconds | Peak MB | Idle p99, ms | Read p99, ms | Target |
| --- | --- | --- | --- | --- | --- |
| `put` of files | 410 | 29 | 1.6 | 3.3 | 2.1x, **missed** |
| `put --from-urls`, shared | 457 | 30 | 1.6 | 2.7 | met |
| `list`, writable volumes | 5.5 | 28 | 1.6 | 2.1 | met |
| `list`, sealed volumes | 5.1 | 28 | 1.6 | 1.5 | met |
| `get`, shared | 110 | 30 | 2.2 | 3.0 | met |
| The same again, shared | 11 | 27 | 2.2 | 3.2 | met |
| `delete -` | 75 | 30 | 1.6 | 3.0 | met |
| `delete -`, shared | 75 | 31 | 2.2 | 5.1 | 2.3x, **missed** |
| `list`, one server down | 21 | 32 | 2.3 | 4.8 | 2.1x, **missed** |
| `delete -`, one server down | 77 | 71 | 2.3 | 6.2 | 2.7x, **missed** |

- Uploads [compete with reads for the cores](bulk-pacing.md#wrong-guess-the-servers-need-a-background-class). A lower `--concurrency` spares the reads, at a lower rate.
- A batch of deletes runs on 14 servers at once, which have 8 cores here. A lower `--rate` makes those bursts smaller.
- With a server down, `list` reconstructs each photo of its shards for the size. `--concurrency 1` [kept the p99 near idle](bulk-pacing.md#a-million-photos), and took 1.5 times as long.
