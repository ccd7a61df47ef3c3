# A second reading of the safety mechanisms

## Problem

Verified drops, loss marks, boot identity, usable servers, the derived CA and space planning were built side by side, each with its own tests.
An independent reading of their code looked at the sequences in which two meet. Each finding has a test. Those of the first five were seen to fail before the fix.

## Findings

| Where | Sequence | Fix |
| --- | --- | --- |
| Usable servers and retirement | A salvage skips an unreachable server. `retire` saw only live reports, and dropped the shards with which that server's parity decodes | It also waits for the servers that only send heartbeats |
| Boots and listings | A superseded process has a warm lease for up to 2 s. Its log's listing counted as complete, without the later boot's photos | The listing waits for a sync, as a 404 does |
| Boots and the map stream | A delta is a frame's body, which had no checksum. A wrong version in it supersedes a running server | A delta ends in a checksum. Tombstone lists moved into the messages, which have one |
| Usable servers and space | A directory over its quota, or without inodes, stored nothing and reported ample space | It reports none while its probe runs out of space |
| Space and upgrades | A sealed volume's size limit set the compaction reserve. One almost empty volume of 30 GB refused all uploads on disks of 5 GB | Only a writable volume counts with its limit |
| Marks and `status` | "All data is readable" was printed beside a marked log, or an incomplete volume that was also degraded | The verdict counts the volumes that may lack photos |

## Refuted

| Suspicion | Why it does not happen |
| --- | --- |
| A power loss marks a log | A checkpoint is written after the sync that it describes, so it can only lag |
| A drop is verified before the logs are loaded | Every order waits for the load |
| Deletes of one photo with many checksums grow the journal | A delete repeats the tombstone that it finds |
| The needle list of a full log exceeds a message | Nodes may send 1 GiB |
| A token reaches a node before it is authenticated | It is written after the TLS handshake, which checks the CA's fingerprint |
| Removing the wait for the journal's catch-up from a recovery breaks a promise | The listings carry that state now, and have their own mutation. The old mutation survives, so it was rightly removed |

## Left as it is

These come from reading, and were not reproduced.

- One lost log and a restart of all three replicas ends as `incomplete`. The members know each replica's last boot, which would expose a disk from
  before that boot, but not a snapshot taken during it. Storing each log's digest at a clean stop would be exact, and cover only planned stops.
- A clone that advertises the address of its running original passes the duplicate check and supersedes it. The ID is unusable until the original restarts.
- If the only holder of an unacknowledged tombstone checks a log and is then lost before a sync, the leader orders the log's drop and its server refuses.
  Compactions and moves of that volume wait until another leader repeats the check.
- A quota that still admits the probe's small file is not seen. The planner then avoids the server only after a job has failed there.

## Review of 2c70247 to 6048d6b

An independent reading found nothing that loses, denies or returns a photo wrongly, or omits one from a listing. Each finding has a test that failed before its fix.

| Finding | How it was found |
| --- | --- |
| An epoch that never got its quorum [blocked the lower priorities](epochs.md#priorities-need-a-reservation) on all of its members | Reading |
| A large photo [waited twice for nothing](attempt-planner.md#large-photos-around-slow-disks) beside slow disks | A flaky test |
| A partitioned rack [delayed its own verdict](usable-servers.md) by up to 5 minutes | A flaky test |
| Tests called a port that they had released, and a log's timer called a test's hook after its end | 5 runs under CPU contention |

| Replaced test | Verdict, by temporary mutants |
| --- | --- |
| The paused peer | Weaker: it passed if the replies after a silence were ignored. That case is restored |
| Malformed compact requests | Weaker: a new field would have made every request a decoding error. The unmutated request must now be valid |
| Wrong maps | Stricter: only the new test finds a reader that gets one shard's photos from hedges. Neither finds a needless hedge or a cache that is never corrected |
| The window of epochs | As strict, but it found a missing reservation in 1 run of 10. A new test finds it in all |
| Salvage records, undecodable blocks, unknown volumes, the lost journal | As strict |
| The clone rule | As strict for answers. A volume without a quorum ends the wait for the recovery of all, as any fault beyond the tolerance does |
| Simultaneous kills, and the wait for every master | No assertion changed. Checked by reading |

Left as it is, from reading:

- `mincore` reports every page as cached if the process may not write the file. Such reads stay correct, and bypass the I/O scheduler before Linux 6.5.
- `FADV_DONTNEED` drains the page lists of every CPU if a page cannot be dropped. A partly cached read could pay for that, which is unmeasured.
- A reader to which 5 members are silent stops after one coordinator's failure, although another might succeed. That is beyond the tolerance.

## Review of 6048d6b to d3ac425, and of the defaults

An independent reading found nothing that loses, denies or returns a photo wrongly. Each finding has a test that failed before its fix.

| Finding | Fix |
| --- | --- |
| After a key rotation, probes kept the old key's spares alive for ever, although no call can use them | They do not count, and expire |
| A tree that took over 450 ms started a second decode even if all sources were slow: 13 ranges instead of 10, under a fake clock | The flat decoder has its estimate again. Not measured on real machines |
| A partly corrected address book had 11 to 13 distinct addresses, which counted as too few although all answered. The bootstrap then asked a master in 17 of 120 runs of a wrong-map test | A search bootstraps only if at most half of the known addresses, or of 14, have answered |
| An interrupted `delete --rate 1` took a second for each remaining argument | It stops waiting |
| The shipped nginx served photos in clear text on every address | Loopback, unless TLS is enabled |
| DNS rebinding could read the status and the profiles of a node without a key | The check of `Host` covers the `admin` scope |

Spares are bounded: with the polls, a server that has 1,000 peers holds about 6,000 descriptors for them. That is calculated.

**`list` without a leader** still needs all but 9 of the servers that the cluster has ever had. A volume is on at least 10, so only that count proves that one has answered.

| Servers not to count | Why that can omit a volume |
| --- | --- |
| Those without a slot in any reply | The replies may be stale, and empty servers are the likeliest members of a new volume |
| Drained ones | `drain --cancel` undoes a drain, and the servers that answer may have missed it. The map lacks that flag too |
| Those whose address another ID has taken | Their disks may run on another address |

An exact rule needs an irreversible removal of a server ID, which the servers store so that it outlives the masters' disks. It is not built.

Left as it is, from reading:

- That count lacks the servers that joined after every answering one lost the leader. If 10 members of a new volume are silent, and some are such servers, `list` can omit it.
- Spares are refreshed one at a time, every 30 s. Above a round trip of about 5 ms with 1,000 peers, or 16 ms with 300, some expire and are dialed again.
- A gateway or a Go client that is paused together with a server can return a deleted photo, as the assumptions say. Only a sync for every read would exclude that.
