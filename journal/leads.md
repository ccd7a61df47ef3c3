# Leads

Suspicions of testers and developers (models) that nobody has reproduced or refuted. Each was seen once, or only by reading.

## Possible losses and wrong answers

Core:

- The backup and the mirror follow one log of a writable volume. If its machine was restored with its memory, they lack its missing photos until the seal, and the covered time does not show that.
- A restored primary keeps taking uploads under HEALTHY. Its missing photos have 2 copies until a read of one, or the seal.
- A seal from one log judges the other replicas by what its executor reaches, as the listing did in K1372. It tries the longest log first, so this needs further failed encodes.
- The check for a running original (K1302) takes a stall of 250 ms for a stop, and a TCP proxy hides the distance from it. Its peers could say whether they still hear it.
- A rollback of over 4 members that an informed peer reveals late is never reported ([exclusions](exclusions.md)).

Backup and sites:

- A salvage that is retired before its merge keeps `OnlyWitnesses`, so `CheckPeerTombstones` may count the empty journals of its new members.
- A new writable mirror counts as merged from its creation, and gets the earlier tombstones only by the digest job. `HasAllDeletes` trusts it meanwhile.
- A peer site of 8072b2b sends no `NeedsMerge`, so K1340 remains until both sites are upgraded.
- After a suspension of a single master's machine, `convertTime` may date the first checkpoint later by that suspension.
- With the two full logs of a writable mirror down and a skipped one left, the lag keeps its covered time until the seal.
- Masters that have lost both their log and `--backup-url` know of no backup.
- A restore whose only journals are rolled back can return photos that were deleted after the time that it prints. No running server has those deletes, but the command asks for no statement.
- A segment of the backup with a read error keeps its deleted photos if the cluster lacks its other photos too. `status` says so.

S3:

- Within the lease of 5 s, a gateway can read a commit that an operator has canceled, or a primary that runs on after a promotion.
- A key that is deleted and created again across a backward step of the database's own clock gets an earlier `Last-Modified`.
- The gateway cannot tell whether a base backup preceded a change to `archive_mode = always` (K1450). With `pg_receivewal` and `archive_mode = off` it retains nothing, and the manual's `cp` ignores the `.partial` segment.
- A recovery drill that archives into the production archive makes a later recovery end at the drill. Our own test showed that. The manual warns of it, and nothing enforces it.
- A failed `pg_dump --file` truncates the previous snapshot. A SQLite index was never upgraded beside a running gateway of 8072b2b (K1453).
- `cp` over the SQLite file of a running gateway is not noticed.
- `compare-buckets.py` ignores a remote's `profile`, and a remote without `endpoint` follows `AWS_ENDPOINT_URL`, so it could compare the target with itself.
- A virtual-hosted request for a name that `--domain` lacks gives 404 `NoSuchBucket`.

Bulk commands:

- `put --manifest` syncs its manifest only at the end, so a power loss can drop more lines than the uploads in flight.
- After a file changes from A to B and back, `put` prints A's ID, while the last line of that path names B.
- `put --from-urls -` accepts a last line without a line end, so a producer that dies there can store another URL's photo under the key.

[settled-leads](settled-leads.md) has the verdicts on the earlier entries.

## Stuck work

- An import from a backup or from the peer site starts its volume again after a change of leader, a crash of its server, or 2 minutes without the peer. A page of the peer's listing has a fixed 1 s.
- A backup job lists the whole log and rewrites the whole index, and one that ends at its time limit advances no time (K1090).
- With 14 servers on one shared link of 50 Mbit/s, the leader takes servers for down, and seals fail.
- After all disks of a test had failed and returned, one volume stayed incomplete and `list` failed, in 3 of 6 runs, against 1 of 7 on 8de76dcc. No read failed, and the cause is unknown.
- After the loss of all 14 servers and a restore of the named volumes, `site attach --wait` and the backup wait for the old servers. A drain was not tried.
- By reading, after a change of leader beside an uncovered mirror, the next new mirror makes the whole covered time unknown (`coversPeerSite`).
- The goroutine of `consensus.waitForFuture` can stay blocked after Raft stops. `TestSites` therefore ignores every leaked goroutine, and should ignore only that one.
- Once, in seed 5 of `TestBackups/recovery-commands`, a covered photo still gave 503 a minute after its restore ([covered-time](covered-time.md)). CI runs seeds 0 to 3.
- No alert covers `bellstore_s3_retained_versions`, so a failing `archive_command` keeps overwritten photos silently. After a gateway's restart, archived versions wait for one more segment.
- Each S3 put holds `FOR KEY SHARE` on its bucket, which creates multixacts. The manual monitors only `age(datfrozenxid)`.
- The shards of a read-only disk serve reads (K1046), but `status` counts them as lost, and no repair reads them.
- By reading: a container's bind mount hides that the host has not mounted the disk (K1041), so the server may start as a new one on the root file system. Never run.
- `disk drain --wait` did not end within 40 s beside incomplete volumes, probably for their retained logs.
- At a limit of 128 or 160 open files, a failed creation of a log seals its volume, and the next one takes more descriptors. A drop whose directory sync fails with `EMFILE` leaves its shard listed as corrupt.
- A journal poll has 1 s for 256 KiB from each of 13 peers, so a member that is far behind may never catch up below about 26 Mbit/s.
- A failed disk that works again with its files needs a restart. A corrupt retained shard blocks `disk drain`, which moves shards only within the server.
- With 7 of 24 servers refusing shards, a volume replaces one such member at a time: 10 of 12 compactions had finished after 240 s. None finishes if the others cannot meet the rack limit, which `status` reports.
- A master with a clock beyond the year 2106 raises the Raft term above 2³² for good, so the index of a recovery overflows.
- Once, on saturated emulated cores, a master that returned after a repeated term (K9) was not ready within 30 s, and the leadership kept changing.
- A change of leader restarts the hour after which a seal is overdue, and a volume's scrub. A member that is down at the end of a scrub waits a further `--scrub-interval`.
- 10 intact shards of another generation, of which no member holds one, stay unread, and `acknowledge --drop-files` fails (K373).
- When several drains fail on one volume, each error names the first one's server.
- If 5 of 14 members are killed around a volume's creation, it never has a quorum, and `salvage` asks for `--trust-restarted-members` although none restarted. That showed in 9 of 12 runs on loaded cores, also on 941f6c2.
- Two rebalances under faults took 313 and 156 s.
- A hang of a journal or a state file under a running server has no whole-cluster test. On real processes, only hangs of `open` were tried, and failed no request.
- Two servers that cannot connect to the other 15 become `isolated` only after 45 to 70 s.
- Placement and the automatic rebalance keep offering slots to a server that is cut from too many members for a lease. It cannot drop files either, so `seal --all --wait` failed for 2 of 8 volumes.
- `retire` is accepted and fails after 30 s if the only log has an unreadable first sector, although every photo was saved. Its refusal for missing evidence exits with 2, and that of `salvage` with 1.
- A `retire` within one heartbeat of a second salvage can be refused once. The salvage script probably fails if `VOLUMES` names a fully salvaged volume and `saved` was removed.
- Cluster metrics vanish while a new leader collects reports, which may restart the alerts' timers. No alert covers a scrape target that is down.
- `verifyBeforeDrop` blocks a volume's maintenance while its copy job keeps failing. `status` reports it as stalled.
- A shard of an abandoned generation with a corrupt, unacknowledged needle is irreplaceable once its other photos are deleted, and `acknowledge --drop-files` refuses a complete volume.
- After a restore of the masters, four volumes waited with "server still holds files that the volume needs".
- After a start of all masters with half of the holders absent, no volume is created, although 14 other servers are live. That was reproduced, and is a deliberate guard: a new volume could take the ID of an unknown one.
- Operations and the dashboard's samples are trimmed in the order of the wall clock. After 1,024 operations under a fast clock, `--wait` could lose a new result.
- A valid `move` waits 30 s behind a blocked one of its volume. `--wait` exits with 2 if restored masters do not know the operation.
- A signature in a URL's path makes each renewed import download all stored keys, unless the input leaves them out (K431).
- A server whose disks are all full and have lost their reserve cannot store its boot. Without the host's state it then refuses to start, and with a new host name it later needs `--reclaim-id`.
- A manifest's migration commits a wrong `--base`. Each file then fails until `manifest move` corrects the paths (K522).
- A master that resumes from a pause after a recovery has replaced it may answer one `status` from its earlier state (K472).
- A volume that never catches up keeps its server's rollback flag in `peers`, so that server's journals count as rolled back at each start (K591).
- After a rollback, a volume with an upload mark whose only current log has never caught up needs `acknowledge` (K590).
- Cut links between members that are not replicas lower the tolerance until they are repaired. No slot moves away from them.

## Cost that grows with real volumes

- Unmeasured: a backup of a volume of 100,000 needles.
- With archived tombstones, a read of a long-deleted photo loads the whole journal. A recovery of empty masters with 800,000 volumes takes 81 to 110 s.
- A server that joins during a bulk delete exchanges its whole journal with each member: 23 million tombstones for a journal of 680,000. No request failed.
- A first `put` of 100,000 files was 3 to 9% slower than f728bdf's in three noisy pairs, and 20% faster in a fourth.
- A replica of a million photos peaked at 677 MiB while it was filled and sealed. Several such logs on one server were not measured.
- With half of the servers not upgraded, the compaction of a million photos still fails `compact --wait` (K221).

## Failed requests

Most entries below the first two dozen predate the [read planner](read-planner.md), and were not repeated on it.

- `RoutedUpload` and `Reconstruction` fall to 16 slots whenever requests take over 100 ms, also for distance. That would cap a server's HTTP uploads near 100 per second.
- An expired call of a backlog marks its idle peer as refusing, which costs about 25 reconstructions after a stall (K1400).
- Since K993's fix, 10 simulated readers of one popular photo at 300 reads/s miss 0 to 21 reads, against 0 to 10.
- K1301 probably also follows a server's failure if members are at different distances.
- A new client 100 ms away, with a photo of 1 to 2 MB and a paused owner, probably exceeds 2 s: 200 KB took 1.79 s at 90 ms.
- The kernel's socket buffers are outside the memory limit, and cgroup v2 counts them. Only v1 and up to 10,000 connections were tested.
- CPU time is not shared fairly between callers. While HTTP reads are shed, a scrape on a new TLS connection waits among the paced handshakes (K780). A holder of a photo ID can force reconstructions with 70 bytes each.
  About 1,000 mixed connections/s saturated a node on one core, which failed 5,152 of 10,744 reads and 3 of 9 scrapes. With all scripts of K1060 to K1071 at once, 1 of 6 runs against a server failed 532 of 42,776 reads.
- A half-closed request that waits over 100 ms for its accept is dropped as abandoned. `Put` keeps retrying during `Close`, for its retry window.
- nginx with its default upstream protocols gets 502 from a node, until `proxy_ssl_protocols TLSv1.3` is set. The manual does not say so.
- The S3 gateway's limit of 256 header lines may refuse many short metadata keys that fit S3's 2 KB. 100 slow puts of 8 MiB at once ended in broken connections in place of 503.
- Three S3 gateways need 99 connections, and a default PostgreSQL has 97 for ordinary roles.
- `ListMultipartUploads` takes a query per common prefix. Repeated unaligned `UploadPartCopy` fragments photos. SQLite's log may grow without bound beside constant reads.
- `BellstoreLeaderCannotReachServer` may fire after several restarts within 30 minutes.
- On 90 and 300 machines, a step in the load left 2 to 6 drivers behind for 5 to 20 s. Once, one of 45 drivers with idle cores failed 535 reads late in a bad day.
- A cold start of 100 to 300 independent clients in one saturated driver collapsed at 1,800 reads/s, also in clear text ([handshakes](handshakes.md)).
- `bad-day-1000.json` fails on 32 cores. Half of it passes on 16 since K973 and K974; both full runs after them had hosts that withheld a fifth or more of the CPU time.
- The audits and the runs on machines predate the fix of K994, which changes how reads start after a restart.
- At a server's whole share, one of three runs on 45 machines failed 62 reads ([faults-on-machines](faults-on-machines.md)).
- A read of an unsealed volume with 3 slow replicas can take 8.5 s to fail. Since K920, such reads share a window with coordinated reads of over 2 MiB, which is unmeasured.
- Any client can offer the ALPN name of the nodes, and so skip the pacing of handshakes.
- A server's resident memory is 7 to 12 MB above that of f728bdf.
- Servers without UDP have no signal of congestion, so K850 can still show there.
- With 75,000 shards, the offers of non-members (K14) repeat only every 7.5 s, by calculation.
- On blocked or unreadable volumes, 13 reads took 4 to 5.2 s to fail. Reads during a total power loss took over 3 s, mostly in a starved client.
- One reader's window admits about 1/delay² coordinated reads per second and coordinator, even if the delay is no queue.
- [site-history-check](site-history-check.md) and [mirroring](mirroring.md) end with the limits of two sites.
- A client that has cached a volume as retired may give 503 after a salvage reopens it, until its next map fetch.
- 300 cold TLS clients with 19 endpoints each saturated a cluster on 3 cores with handshakes, as on f728bdf.
- A server's descriptors rose from 186 to 305 while volumes sealed. That was not analyzed.
- Step 2 of a key rotation makes every node discard its pooled connections at once. Up to 41 reads took over 2 s, on 2 shared cores.
- While all servers refuse connections, searches, probes and last-resort reads keep dialing. 8 clients at 1,200 reads/s spent about half a core on that.
- In an overload, two late replies make any photo popular, which sends its reads to coordinators.
- A new volume whose logs cannot catch up, because a replica's disk hangs just then, leaves the pool only after 10 s. An upload retries for 8 s.
- After a start of all nodes with one server absent, uploads wait up to 5 s, against 0.2 s on f728bdf, because a new leader issues no permit until it has settled.
- `get --concurrency 32` of 64 MiB photos used 940 MB. Under successive faults, listings took up to 150 s.
- During the repair after a quarter of the servers were killed, some successful reads took 10 s, and `bellbench` counted none as slow.
- With all 14 disks limited to 5 or 10 writes per second, up to 9 deletes and 10 uploads failed in a run, against 0 and 1 on 9004693.
- Beside capped disks, 2 to 4% of the deletes failed although 10 journals were on fast ones. A new volume with 5 hung members stays in the upload pool.
- Once, on saturated cores and before K380, a third of the deletes failed in the 60 s after a hang of 4 disks had ended. Once, 18 s after a fault, deletes took up to 7.1 s and 2 reads 2.1 s.
- After a firewall dropped the pooled connections, 11 deletes took 5 to 8 s.
- Of 4 concurrent chunked uploads of 40 MB at 4 MB/s to an idle server, one gets 503, because each is charged 64 MiB. That was reproduced, and is the documented charge.
- When the masters return to full volumes on 100 Mbit/s links, one read took 2.8 s on 8 cores, and hundreds were slow on 3 (see K111).
- At round trips over 50 ms, no poll is prompt, so the hedges of K150 stop after 8. A lost poll that began before its read is not hedged.
- A stripe with hung sources holds the only stripe slot of its process for 1 s.
- One `Locate` failed 0.2 s after a total restart without masters.
- Degraded photos of 5 MB took over 2 s beside slow disks on an earlier commit. That was not measured after the fix of K16.
- K13, K19 and K20 have fixes and tests, but were not reproduced on real processes.
- A request that never reaches a coordinator which answers probes waits 30 s.
- A batch over 465 volumes without a quorum failed after 5.9 s on 3 shared cores, because the 4.9 s start after its route lookups.
- Deletes without a quorum took 6 to 12.5 s to fail when one partition ended and another began within 1 s. A retry probably passes the check of the quorum in the gap, and gets its own 5 s.
- Beside a server with one hung disk and 4 dead ones, a batch over 249 volumes without a quorum failed after 12 s. Members of 9004693 still show K267, and beside them a delete takes up to 25 s to fail.
- With 7 of 14 servers 50 to 70 ms away, 54 to 63% of 300 to 700 HTTP reads per second got 503 `overloaded`. The adaptive slots may shrink once reads exceed their target of 100 ms.
- Once, a server was not ready 30 s after 4 paused servers had resumed. Three repeats did not show it.
- About 185 reads took 4 to 8 s to fail while most nodes were down or starting, at 80 to 90% busy cores.
- A client without the `shards` scope repeats its local reconstruction within one read. A read retries a direct source without a lease before it has asked all coordinators. `hasSpareCapacity` counts distance as load.
- `unleasedServers` is kept per server, so one volume without a quorum demotes its members as coordinators of others. `RepeatedCall.Run` returns the first error while a repeat is in flight.
- An operation that outlasts its caller's deadline is reported as "no leading master".
- A follower master ended without a log line after a SIGSTOP. It may have been the harness.
- Once in 8 runs of `unreadable-volumes` on saturated cores, after the fix of K388, 14 reads of readable photos failed. It may be K14.
- Under packet loss at 4 of 14 servers, on 3 cores, 13 reads in 5 rounds of 10 s exceeded 2 s, and 24 before the fix of K405. They were not traced.
- After a total partition, 1,108 to 6,542 reads failed with the fix of K300, and 1,106 to 3,141 without it. A slight worsening of K11 is not ruled out.
- The fix of K405 may not cover a link that small photos fill: once, 3 of 4 large reads took about 19 s, as before it. 5 slow servers, or TCP slow start, could suppress a needed hedge.
- In a history check of 876dc41, 3 deletes took up to 7.1 s beside a terminated server and a disk with I/O errors. 2 requests of a Go client took up to 7.2 s during a total power loss. Neither was traced.

## Tests

- `TestCPUOverloadWithFailover...` is 9% looser at 4 times the peak than it was, until accepts have a limit (K780). The one timeout of `TestRollbacksUnderLoadLoseNoUpload` did not repeat.
- The suite has no rolling upgrade. No mutation reads the upload mark before the full sync. `TestMovedServersFindEachOtherThroughOneLateNode` sleeps for 5 s in place of a condition.
- The cold bad day gave no result in six runs beside other benchmarks, and one run of the backup or S3 benchmarks failed there. Their output was not kept.
- `go test -race ./internal/admission` aborts inside ThreadSanitizer in `TestReconnectingStalledClientsFailNoOrdinaryRequest`.
- The simulation's `recordCopies` does not decode parity, so a photo that only parity holds after a fault is not checked for an erased last copy. [rollback-checks](rollback-checks.md) has a fix that needs a full sweep.
- A paused process gets SIGHUP when the shell that started its test in the background exits, as a paused `sleep` confirmed. That probably ended a gateway of `s3.TestHistory` once, and two paused servers of a tester. Keep that shell open.
- No mutation removes the permit rules, or only the boot's comparison of locations. The protocol simulation has no volume of an earlier release.
- Two planted bugs now need further planted faults to show: "a retained generation is not dropped" and "a volume without a lease counts as healthy".
- The whole-cluster simulation stands in for an operator after a minute: it seals a volume that waits for an absent replica. It passes `--reclaim-id` to the original of a removed copy.
- `forced-retirement-in-a-partition` skips its check if its delete selects the uploaded photo. No test defers the retirement of a `sealing` volume, or lets a server return during the final salvage.
- The protocol simulation models neither seal marks, nor the grants of a member that is creating its journal (K22), nor the encoder's fix of K255.

## Code for an earlier release

Rolling upgrades start only from 8072b2b, so the code for peers of f728bdf can go: `LegacyLeaseDuration` and the seal's wait for it, `errNoMultiplexing`, the heartbeat's `Cluster` exceptions and the simulation's `refusesDigestPolls`. Nodes of 8072b2b still expect `acceptsExtensionFlag` to be set.

## Not tried

- Two restored replicas, stopped clocks beside several duplicates, and duplicates during a move or on mixed releases. Archived tombstones on full or hung disks, and the replacement of a master under faults.
- The fixes of the backup on a bucket over HTTPS or on NFS, and a change of leader inside a named restore on real processes. Two sites with a PostgreSQL standby.
- A rolling upgrade of two attached sites from 8072b2b.
- The random recovery commands ran 330 seeds, with one site and with the background reads paused. The simulation of two sites ran 48, without rollbacks, backups or slow links.
- No independent tester has run the fixes of K1049 to K1052, K1200 to K1202, K1221 to K1223, K1432, K1440 to K1442, K1450 to K1453, and K1461. K993's had only 20 copies in its tester's run.
- No independent tester has run the fixes of K9, K19, K20, K96, K98, K113, K116, K119, K120, K122, K144 to K146, K151, K158, K159, K207, K390 to K393, K425 and K430 to K434, or the last parts of K415, K417 and K418.
  Those of K300, K388, K405 and K406 had only four comparisons with the build before them.
- No independent tester has reviewed the fixes of K584 and K600, or the second fix of K522. The fixes of K470 to K472, K520, K550 to K552, K581 and K583 were only read.
- Recoveries of the masters with power losses or wrong clocks, and 403 replies in a mixed cluster.
- The systemd units, most of the alerts in Prometheus, the renewal of own certificates, and the encode and rebuild of a shard over 4 GiB.
