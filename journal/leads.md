# Leads

Suspicions of testers and developers (models) that nobody has reproduced or refuted. Each was seen once, or only by reading.

## Possible losses and wrong answers

- A superseded server resumes at a failure tolerance of 0, when a photo that is corrupt in the last log may be intact only on its copy.
- A log that is truncated between an append's size check and its write equals one that was overwritten with zeros, so it counts until a read, a scrub or a restart. `SEEK_HOLE` in the periodic check could find it.
- A journal that is truncated within its last append, just before a power loss, looks like an interrupted append. That member then counts as an old disk.
- Generations that 9004693 encoded with a lost tombstone can still show K255. The simulation's encoder does not model that fix.
- K256 does not detect a FUSE view of a subdirectory, or a bind mount of a single file.
- A shard that failed with an I/O error gets no corruption mark, so it counts again after a restart. K175 stores a log's damage only after the attempt to heal it.
- A member that loses its lease without a restart still counts as serving, because `LeaseEpoch` never falls.
- In the simulation, masters on a backup fenced a volume from a stale placement. The real leader refuses that only while a live server reports a newer epoch.
- A salvage or a discard commits its fence without a fence of the members' incarnation, so a second group of masters might supersede it.
- While a retirement is deferred, a listing that reaches none of the volume's 10 servers omits their uploads.
- `drain` skips members that hold only a journal of a retired volume, even while a second salvage needs 6 journals. Only `check-stop` warns.
- A directory that fails after `--drop-files` has committed its generation might end the automatic recovery, although the command fails. A resumed drain may end the wait for a late replica.
- A server on its only, read-only disk exits, so `retire` counts its files as lost. It erased 9 shards beside that intact tenth.
- A renamed original that is unreadable may lose its ID to a copy at its old path. K213's check is skipped if the base directory is unknown, or if the manifest was moved, so one with only absolute lines uploads a copy of its directory again.
- Masters that lose their log between a repeated `salvage` and its `retire` release the files at once (K184).
- If a deferral is canceled just before `DiscardVolumes` runs, a record that covers every file may be stored on an unfenced volume.
- `acknowledge` of a volume without replicas appears to ignore the intact shards of an encode that was never committed.
- The supersession mark is written to the data directories one after another, so a hung or read-only disk can lose it.
- Outdated drain or replacement marks in a backup could let restored masters confirm a list that lacks a volume.
- A draining server with a volume's last log left `status` while all other servers were paused. Its drain probably succeeds while no shard holder of that volume reports (K235).
- File identities in manifests were tested only on ext4 and tmpfs. Without creation times, a restore that reuses inode numbers could exchange the IDs of equal files.

## Stuck work

- After a recovery of the masters on 3 new addresses, a lost master that returns before their set is issued blocks that set.
- A server of another cluster can block the masters of a new one. An empty old master whose first join arrives while its replacement is down replaces it.
- `move --wait` waits for any former member's undroppable file. An endless loop of discarded generations or canceled moves never shows as stalled.
- With 7 of 24 servers refusing shards, 2 compactions were unfinished after 100 s.
- A hang of a journal or a state file under a running server has no whole-cluster test. `Close` of a connection waits for a running `sendfile`, also in the accept loop.
- Two servers that cannot connect to the other 15 become `isolated` only after 45 to 70 s.
- Placement and the automatic rebalance keep offering slots to a server that is cut from too many members for a lease. It cannot drop files either, so `seal --all --wait` failed for 2 of 8 volumes.
- The first creation of a state file can keep the reserve's inode. `recoverSalt` reads 256 KiB for each occurrence of the volume ID, so a photo full of it could slow a start after header damage.
- A superseded server logs no hint at `--reclaim-id` unless 9 current, upgraded peers answer.
- A superseded server waits for any unreadable volume, and for any incomplete one if the leader never had its copy's inventory. `--reclaim-id` ends that.
- `retire` is accepted and fails after 30 s if the only log has an unreadable first sector, although every photo was saved. Its refusal for missing evidence exits with 2, and that of `salvage` with 1.
- Slow appends mark a directory as stalled, which skips its checks of free space and presence.
- A `retire` within one heartbeat of a second salvage can be refused once. The salvage script probably fails if `VOLUMES` names a fully salvaged volume and `saved` was removed.
- Cluster metrics vanish while a new leader collects reports, which may restart the alerts' timers. No alert covers a scrape target that is down.
- K76 remains if the only master that servers reach has a one-way cut to or from the leader.
- `verifyBeforeDrop` blocks a volume's maintenance while its copy job keeps failing. `status` reports it as stalled.
- An urgent rebuild can wait for job memory behind 3 running jobs. An overdue scrub starts only on a server without another job.
- A shard of an abandoned generation with a corrupt, unacknowledged needle is irreplaceable once its other photos are deleted, and `acknowledge --drop-files` refuses a complete volume.
- After a restore of the masters, four volumes waited with "server still holds files that the volume needs".
- After a start of all masters with half of the holders absent, no volume is created, although 14 other servers are live. That was reproduced, and is a deliberate guard: a new volume could take the ID of an unknown one.

## Cost that grows with real volumes

- A server that joins during a bulk delete exchanges its whole journal with each member: 23 million tombstones for a journal of 680,000. No request failed.
- A replica of a million photos peaked at 677 MiB while it was filled and sealed. Several such logs on one server were not measured.
- With half of the servers not upgraded, the compaction of a million photos still fails `compact --wait` (K221).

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
- One `Locate` failed 0.2 s after a total restart without masters.
- Degraded photos of 5 MB took over 2 s beside slow disks on an earlier commit. That was not measured after the fix of K16.
- K13, K19 and K20 have fixes and tests, but were not reproduced on real processes.
- A coordinator on a slow or lossy link adds 5 s to a delete, which took up to 9.1 s. A request that never reaches a coordinator which answers probes waits 30 s.
- A batch over 465 volumes without a quorum failed after 5.9 s on 3 shared cores, because the 4.9 s start after its route lookups.
- With 5 members paused 30 ms before it, a delete failed after 5.65 s in 3 of 6 tries.
- Beside a server with one hung disk and 4 dead ones, a batch over 249 volumes without a quorum failed after 12 s. Members of 9004693 still show K267, and beside them a delete takes up to 25 s to fail.
- With 7 of 14 servers 50 to 70 ms away, 54 to 63% of 300 to 700 HTTP reads per second got 503 `overloaded`. The adaptive slots may shrink once reads exceed their target of 100 ms.
- Once, a server was not ready 30 s after 4 paused servers had resumed. Three repeats did not show it.
- `list` stops after 64 unreadable volumes in a row, so the backup then saves only the volumes before them.
- About 185 reads took 4 to 8 s to fail while most nodes were down or starting, at 80 to 90% busy cores.
- A client without the `shards` scope repeats its local reconstruction within one read. A read retries a direct source without a lease before it has asked all coordinators. `hasSpareCapacity` counts distance as load.
- `unleasedServers` is kept per server, so one volume without a quorum demotes its members as coordinators of others. `RepeatedCall.Run` returns the first error while a repeat is in flight.
- An operation that outlasts its caller's deadline is reported as "no leading master".
- A follower master ended without a log line after a SIGSTOP. It may have been the harness.

## Tests

- Two planted bugs now need further planted faults to show: "a retained generation is not dropped" and "a volume without a lease counts as healthy".
- The whole-cluster simulation stands in for an operator after a minute: it seals a volume that waits for an absent replica, and reclaims the ID of a removed copy while any volume may lack photos. A second reader judged the latter weaker: only the directed scenario would show a return of K250.
- `forced-retirement-in-a-partition` skips its check if its delete selects the uploaded photo. No test defers the retirement of a `sealing` volume, or lets a server return during the final salvage.

## Not tried

- No independent tester has run the fixes of K9, K19, K20, K29, K32, K74, K75, K77, K82, K96 to K98, K108, K111 to K113, K116, K119, K120, K122, K144 to K146, K151, K158, K159, K187, K207, K215 to K218, K223, K244 to K247, K249, K256 and K258.
  Nor has one run the last parts of K242 and K252.
- The systemd units, 14 of the 21 alerts in Prometheus, the renewal of own certificates, the encode and rebuild of a shard over 4 GiB, and clock steps.
