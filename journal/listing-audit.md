# The third promise check, and two omissions of `list`

The round added listings, batch deletes, a gateway and derived TLS, and replaced the request control. This check was written by a model that
wrote none of that code. Its recorder and checker are outside the repository, and use only the `client` package, HTTPS and the command line.

## Promises

| Promise | Source | Violation in the history |
| --- | --- | --- |
| An acknowledged upload is saved, under its own ID | Requirements, `guarantees.md` | "Not found" before a delete was invoked, a failure in the final pass over all photos, or an ID given twice |
| A read is exact or an explicit error | Requirements, `api.md`, `gateway.md` | Wrong bytes, size, content type or status, for whole photos, ranges, `HEAD` and `GetMetadata` |
| A deleted photo never returns, also from a copy of a server or of a popular photo | Requirements, `deletes.md`, `identity.md` | A success, 304 included, that started after the acknowledgement of a single or batch delete |
| A repeated delete succeeds | `api.md` | "Not found" for the delete of an acknowledged upload |
| Within the tolerance, with or without masters, a read succeeds within 2 s | Requirements, `guarantees.md` | A failed read, or a slower one of at most 16 MiB, from its scheduled start |
| A listing has each live photo once and no deleted one, or names the volume that failed | `bulk.md` | An omission, a duplicate, a deleted photo, a wrong size, or a failure within the tolerance |
| Volumes heal, and no drop erases a needed file | `drops.md`, `usability.md` | A degraded volume 90 s after a fault, a node that exits, or any of the above |
| A key alone gives TLS | `security.md` | Every connection of the recorder verifies the derived CA |

## Method

3 masters, 18 servers in 5 racks with 2 directories each, and a gateway run as processes on one machine, with `--volume-size 12MiB --repair-delay 6s`.
The data fits in the page cache. Every run has a new seed. The load is open loop. Photos have 1 byte to 600 KB, and 1 in 250 has 2 to 30 MB.
Reads favor the oldest or the newest photos, are uniform, or sweep all live ones. They use warm, idle, cloned and new clients, the command, the gateway, and
HTTPS to every server, with and without `Bellstore-Time`. Each upload is read at once, and each delete is followed by 3 to 10 reads. Some photos are deleted during a burst of reads.
`Client.List` and `bellstore list` run throughout, and so does a loop of rebalances, seals, compactions and drains.

A fault takes 4 servers of 2 racks, so at most 2 replicas of a volume. The next starts once `status` shows no degraded volume, and after a scrub if bytes were flipped.

| Target | Faults |
| --- | --- |
| 4 servers | Killed, paused, stopped in turns, on new or swapped addresses, wiped, rolled back, cloned beside a paused original, started without a directory, losing one while they run, bytes flipped in shards, logs and journals, and a mixture |
| Masters | All killed, paused, wiped or rolled back. The leader paused. One with flipped bytes, or on a new address |
| All nodes | Paused. Killed and restarted: as they were, on new addresses, or with 4 old disks and old masters |
| Beyond the tolerance | 5 to 8 servers down. Every server without one of its directories |

Only availability has exemptions: HTTP to a process that is stopped or superseded, an idle client with no endpoint up, and a read that starts while all
servers are down or the tolerance is exceeded. If such a read succeeds, its 2 s count from the last restart. We planted 17 violations of 16 kinds in a real
history, one at a time, and the checker reported each.

## Runs

Other work shared the 32 cores. Runs 1 to 3 had saturated cores, so their availability was not judged. Runs 4 and 5 had cores 0 to 15, which were 30 and 35% busy, and came after the last fix.

| Run | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Build | Before `ef7b9a3` was rebased | `53cac06` | `2eb4945` | `4db90da` | `bc2c055` |
| Seconds; median load average | 253; 70 | 315; 70 | 418; 84 | 346; 44 | 379; 34 |
| Faults | 23 | 29 | 30 | 38 | 36 |
| Acknowledged uploads; of them over 2 MB | 2,649; 15 | 3,841; 16 | 8,585; 40 | 6,910; 31 | 7,578; 25 |
| Acknowledged deletes | 815 | 987 | 2,579 | 1,943 | 2,113 |
| Reads | 29,425 | 67,225 | 187,453 | 242,650 | 479,744 |
| Of them, after an acknowledged delete | 12,839 | 16,218 | 41,476 | 48,445 | 87,082 |
| Complete listings; failed ones, all in an outage | 41; 1 | 81; 0 | 50; 1 | 89; 0 | 49; 1 |
| Lost uploads, false 404s, wrong answers, returned deletes, wrong listings | 0 | 0 | 0 | 0 | 0 |
| Reads judged for availability | | | | 144,806 | 305,011 |
| Failed; over 2 s | | | | 0; 0 | **1**; 0 |
| Their p99 and maximum, s | | | | 0.57; 1.11 | 0.68; 1.70 |

Run 1 had no gateway, and runs 1 to 3 no HTTP batch delete. In run 3, one read of 10 MB took 2.08 s after all servers restarted.
Runs 3 and 4 ended with 5 and 1 listed photos whose upload was never acknowledged.

In run 5, two paused servers were killed by a SIGHUP that the recorder had not sent, at the moment when its parent shell ended. They stayed down for 65 s. The checker reported
that, and 1,693 refused HTTP connections to them. The table counts those as reads of a stopped process.

## Findings

The first three came from reading the code against the promises, and the histories showed none of them. Each has a test that failed before its fix.

### 1. A volume without the upload mark counted as empty

If no member has a complete index or a caught-up log, a listing takes a volume without the upload mark for empty. The primary stored that mark
after its first reply. If it crashed then, and no replica answered later, the listing succeeded without the acknowledged photos.

| Option | Verdict |
| --- | --- |
| Every such volume is an error | Exact, but a server that dies while a volume is created leaves an empty, incomplete index. Every later backup would fail, with no remedy |
| Accept only an empty log or index as evidence | That replica may be on an old disk |
| Wait for the whole delete of the mark | A new volume has a new epoch, so its first uploads would take 2 s. [This is why](disk-faults.md#three-lost-logs-gave-404) it ran in the background |
| Wait for the mark's quorum, but not for the leases (chosen) | The listing retries for longer than a lease before it accepts the mark's absence |

The first uploads of a volume, and the first after a restart of its primary, now wait for two rounds to 10 members. That latency was not measured.
They fail if 5 members cannot write their journals. The simulation still stores the mark after the reply, which allows more orders than the code does.

### 2. A master on a backup confirmed its volumes

A leader without servers settles after a few seconds. It then named the volumes of its backup as the complete set. The listing retries the first volume for 10 s, so
servers that started meanwhile let it succeed without the newer volumes. A leader now confirms the set only under the condition on which it
creates volumes, that most servers have reported, and only while it has none to adopt. Requiring all but 9 would be exact, but would fail with 20 of 300 servers down.

### 3. A repeated delete could answer "not found"

[lost-directories.md](lost-directories.md#two-findings-from-reading) had left this race open. A delete now counts the journal's drops, as a read does.

### 4. A drain waited for another server's repair delay

The drain of a replica seals its volume, and the log is dropped only once 14 shards are intact. With 17 servers, one of them killed, and the default
repair delay, the drain failed after 91 s. Like a seal, it now starts that repair, and took 2 s. The drain of a server without a log repairs nothing.

### 5. A read fails just after all servers resume (open)

In run 5, all servers were paused for 2.8 s. A read that started 0.05 s after they resumed failed after 1.0 s, in the client's congestion window (`peertable.errCongested`).
So did 18 more that the check does not judge, because they started in the pause or their photo had a delete. We suspect that the pause inflates each peer's delay, so the window admits one call while the
backlog drains, which took 1.2 s. The read gave up with half of its 2 s unused. The other 4 such pauses failed no judged read.

### 6. An empty volume with an incomplete index delays each listing

Each costs the retry window, so listings that had taken under a second took 10 to 25 s. [A new sync now proves](bulk-data.md#incomplete-volumes) at once that the volume is empty.

## Not covered

- Power losses, partitions, packet loss, slow or full disks, and wrong or frozen clocks. A killed process keeps its page cache.
- More than one machine, volumes of real size, overload, salvage, key rotation, token scopes, `put --from-urls` and the backup scripts.
- The disks were not inspected. Healing is the master's view, and the erasure of deleted bytes was not checked.
- The fixes were not reviewed independently.

## Repeat on 616aa6a

Two runs, of 305 and 90 s, on cores that other tests kept 98 to 100% busy: 557,227 reads, 7,835 uploads, 2,042 deletes and 39 faults. No safety violation occurred.
1,654 and 25 reads failed, and 10,988 and 1,153 took over 2 s, all after 7 of the 14 pauses of every node. Most failures were the congestion window's
1 s wait. So ignoring the delay samples of a pause (33fb7e6) did not end them. Whether the window or the lack of CPU causes them is not isolated.
