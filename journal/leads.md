# Leads

Suspicions of testers and developers (models) that nobody has reproduced or refuted. Each was seen once, or only by reading.

## Possible losses and wrong answers

- A log whose header and first frame header are both damaged does not open, because its salt is lost. The file is kept.
- `omitLostNeedles` makes a complete index incomplete if a late log has a corrupt needle that was never acknowledged or canceled.
- `compact --wait` succeeds after 1.5 s without reported garbage, so late heartbeats could make it skip a recent delete.
- K100 probably also follows from a partition that leaves 10 unfenced members with the clients.
- K5 probably also follows from empty servers on the addresses of absent ones, after the masters were restored from a backup.
- A repeated `salvage` prints `lost` for photos that an earlier run saved.
- `put --manifest M a.jpg a.jpg` stores the file twice.
- In an edited manifest, a spreadsheet-quoted key such as `"a\new"` is read as a Go literal, and uploaded again.
- In a manifest of 9004693, two keys with one old spelling and equal photos share an ID.
- `check-stop` skips fenced volumes, so it should print SAFE for logs with uploads that no salvage has read. After `acknowledge`, it ignores a damaged log with intact photos.
- `put --verify-names` skips a subdirectory without a notice. An import stores a deleted photo again if its key has the spelling of 9004693 and its source has changed.
- A supersession is only in memory, so an original that restarts while its copy is down takes its ID back as an old disk.
- A superseded server resumes at a failure tolerance of 0, when a photo that is corrupt in the last log may be intact only on its copy.
- A manifest that is moved beside a copy of at most half of its files uploads those copies as new.
- `damagedNeedles` is only in memory, so a damaged log may count again after a restart. `encodeFrozenLogs` can select a single log although it is damaged.
- A salvage record of 9004693 counts as accepted, even if its member came from a backup.
- The failure tolerance in `status` ignores the logs of a sealed, incomplete volume.
- A log that is truncated between an append's size check and its write counts until a read, a scrub or a restart. Journals that are truncated during deletes were not examined.

## Stuck work

- **Probably a regression of K37's fix.** On a healthy cluster with 909 volumes (16 servers on 3 cores, `--volume-size 24KiB`), 3 of 4 calls of `check-stop` printed UNSAFE, and 6 of 773 reads took about 2 s.
  That could stall a rolling restart. `listUnleasedVolumes` syncs all volumes at once, within 3 s. It was one run, without a control.
- After a recovery of the masters on 3 new addresses, a lost master that returns before their set is issued blocks that set.
- A server of another cluster can block the masters of a new one. An empty old master whose first join arrives while its replacement is down replaces it.
- A hung state directory of the host would block a start in `loadHostCopy`.
- `move --wait` waits for any former member's undroppable file. An endless loop of discarded generations or canceled moves never shows as stalled.
- With 7 of 24 servers refusing shards, 2 compactions were unfinished after 100 s.
- An append that hangs in one file, while the probes pass, does not fail its directory. A hang of a journal or a state file under a running server has no test.
- `RaiseFence` may wait for a hung directory under `fenceMutex`. `Close` of a connection waits for a running `sendfile`, also in the accept loop.
- A member that never catches up shows as DEGRADED, but is not replaced.
- Two servers that cannot connect to the other 15 probably vouch for each other: only one became `isolated`, and `seal --wait` failed. So did a seal with a replica that was cut from the other two.
- K76 remains if the only master that servers reach has a one-way cut to or from the leader.
- A server on a former master's address may forward heartbeats to itself.
- `verifyBeforeDrop` blocks a volume's maintenance while its copy job keeps failing. `status` reports it as stalled.
- An urgent rebuild can wait for job memory behind 3 running jobs. An overdue scrub starts only on a server without another job.
- A shard of an abandoned generation with a corrupt, unacknowledged needle is irreplaceable once its other photos are deleted, and `acknowledge --drop-files` refuses a complete volume.
- After a restore of the masters, four volumes waited with "server still holds files that the volume needs".
- The salvage script cannot be repeated after `retire`, because `status` omits the volume.
- 64 adjacent IDs of one unreadable volume stop `get` and `delete`, so the later ones wait for that volume. That includes the backup's `get --print-missing`.
- After a start of all masters with half of the holders absent, no volume is created, although 14 other servers are live.

## Cost that grows with real volumes

- With 450,000 to 700,000 tombstones, a move or a restart resends up to 20 million. `FindCommonPrefix` falls back to offset 0.
- After the compaction of a million photos, a server verifies one drop up to 8 times at once. It reached 1.4 GB, and `compact --wait` failed.
- Each page of a listing copies the whole journal, and pages are fetched one at a time. `List` took 169 s when its routes named 14 silent former members.

## Failed requests

- Step 2 of a key rotation makes every node discard its pooled connections at once. Up to 41 reads took over 2 s, on 2 shared cores.
- While all servers refused connections, a dozen clients made 3,000 to 11,000 dials per second.
- After one total partition on saturated cores, requests kept failing for 100 s.
- During the repair after a quarter of the servers were killed, some successful reads took 10 s, and `bellbench` counted none as slow.
- With all 14 disks limited to 5 or 10 writes per second, up to 9 deletes and 10 uploads failed in a run, against 0 and 1 on 9004693.
- After a firewall dropped the pooled connections, 11 deletes took 5 to 8 s.
- Of 4 concurrent chunked uploads of 40 MB to an idle server, one lost its connection. Each is charged 64 MiB.
- When the masters return to full volumes on 100 Mbit/s links, one read took 2.8 s on 8 cores, and hundreds were slow on 3 (see K111).
- At round trips over 50 ms, no poll is prompt, so the hedges of K150 stop after 8. A lost poll that began before its read is not hedged.
- A stripe with hung sources holds the only stripe slot of its process for 1 s.
- A server logged "log has been removed or replaced" as an error just after its own drop of that log.
- One `Locate` failed 0.2 s after a total restart without masters.
- A delete takes over 5 s to fail if dead members and failing disks prevent its quorum only together. A repeated delete can join a batch that is about to time out.
- Degraded photos of 5 MB took over 2 s beside slow disks on an earlier commit. That was not measured after the fix of K16.
- K13, K19 and K20 have fixes and tests, but were not reproduced on real processes.
- A gateway with `--tls-cert` and no `--tls-ca` cannot join a cluster with derived certificates. The expiry check ignores an intermediate certificate.
- A used client's first `Put` with a revoked token gives `ErrUnavailable`. An operation that outlasts its caller's deadline is reported as "no leading master".
- A follower master ended without a log line after a SIGSTOP. It may have been the harness.
- The warning "key file reload failed" bypasses the node's logger.

## Tests

- `restartReplacedMaster` now empties the refused master before it rejoins (K170), `checkRedundancy` has one more condition, and `buildImage` fills 5 shards. No independent tester has checked those changes.
- `TestHungDiskLeavesOtherDirectoriesInService` no longer asserts the health of the affected volume, and `wholecluster.scrubDamage` no longer scrubs with `All`.
- `salvage-under-random-faults` always trusts restarted members, so the default rule meets no random faults.
- Seed 9100455 of `salvage-under-random-faults` fails, because an injected pause outlasts the test's limit of 8 s.
- Two planted bugs now need further planted faults to show: "a retained generation is not dropped" and "a volume without a lease counts as healthy".

## Not tried

- No independent tester has run the fixes of K151 to K156, K158, K159, K170 and K171. These were only read: K2, K3, K6, K8, K9, K17, K19, K20, K29 to K32, K34, K38, K39, K41, K74, K75, K77, K82, K84 to K88, K93, K95 to K99, K108, K111 to K113, K116, K119, K120, K122 and K144 to K146.
- The systemd units, the alerts in Prometheus, a shard over 4 GiB, a descriptor limit below the shard count, clock steps, long round trips between servers, and a power loss with several directories per server.
