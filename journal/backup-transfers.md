# Transfers to and from the backup on a slow link

## Problem

Behind 50 Mbit/s, a first backup sent 819 MB and stored 3 of 450 photos (K1081). A job showed progress only while it read, the leader gave it up after 30 s, and 56 segments shared the link at any rate.

## Decisions

| Part | Now |
| --- | --- |
| Progress | The stores report the bytes that pass the connection, through the context. The leader, `verify` and the checkpoints time out only without them |
| A request to a bucket | Ends after 25 s without a byte. `TCP_NOTSENT_LOWAT` keeps the kernel from accepting 4 MB at once, which would then look like a stall |
| A directory | Syncs after the first MiB, and after each further one while that takes over a second. NFS would otherwise send a whole segment inside one sync |
| Concurrency | The leader admits as many bytes as the store takes in 20 to 90 s, at least 32 MiB, separately for changes and for bulk copies. The duration is a third of the time since the last interruption |
| A response that breaks off | Continues at its last byte |
| A store that is down during an import | The read waits 2 minutes, because the import would start its volume again |
| `backup verify` | The command waits while the server answers probes, and the server ends a call without progress |

| Rejected | Why |
| --- | --- |
| A window on each server | 300 servers would keep 300 segments in flight on any link |
| A window that counts jobs | 600 writable volumes with one small photo each are bound by round trips, and would wait for a rate that they never produce. So each job weighs the bytes that it lacks |
| A budget of 30 s | A lossy path gives each connection about 150 KB/s whatever their number. A job would then not pay for its own 16 MiB, and the window would never open |
| Always 90 s | My first version. Each segment then takes 90 s, so a store that resets its connections every minute would get none |
| Smaller segments on a slow link | They stay in the backup, and a restore reads them one at a time |

## Measurements

14 servers, and MinIO behind a TUN relay with a queue of 100 ms and an MTU of 1,500. One run each, on 3 busy cores. Plain TCP is one connection, scaled from a sample of 4 to 20 MB. Every photo was read back.

| Link | Photos | Plain TCP, s | Backup, s | Verify, s | Restore, s | Bytes sent per byte |
| --- | --- | --- | --- | --- | --- | --- |
| 10 Mbit/s | 100 of 1 MB | 83 | 85 | 84 | 85 | 1.04 |
| 50 Mbit/s | 450 of 1 MB | 75 | 75 | 75 | 76 | 1.04 |
| 50 Mbit/s, 80 ms, 2% loss each way, CUBIC | 60 of 1 MB | 399 | 21 | 110 | 20 | 1.06 |
| 10 Mbit/s, 80 ms, 2% loss each way, BBR | 60 of 1 MB | 56 | 57 | 56 | 57 | 1.06 |
| 10 Mbit/s | 1 of 60 MB | 50 | 51 | 50 | 51 | 1.04 |
| 50 Mbit/s, 80 ms, 2% loss each way, BBR | 60 of 1 MB | 25 | 18 | 19 | 16 | 1.06 |

All rows but the last precede the shorter budget after an interruption. With it, the tester's script copied 450 MB at 50 Mbit/s within 80 s, and sent 454 MB.
The backup's connections select BBR for a distant peer, as the cluster's do, which explains much of the CUBIC row.

Without a limit, 600 photos of 1 MB took these seconds, in alternating runs with the data in the page cache:

| | Backup | Verify | Restore |
| --- | --- | --- | --- |
| Directory, 8072b2b | 2.1 / 2.2 / 2.2 | 0.2 / 0.2 / 0.2 | 1.4 / 1.5 / 1.8 |
| Directory, now | 2.2 / 2.1 / 2.0 | 0.2 / 0.2 / 0.2 | 1.7 / 1.6 / 1.6 |
| MinIO, 8072b2b | 2.2 / 2.2 / 2.1 | 0.4 / 0.5 / 0.5 | 1.9 / 2.1 / 2.0 |
| MinIO, now | 2.4 / 2.1 / 2.1 | 0.6 / 0.5 / 0.5 | 2.2 / 1.8 / 1.9 |

## Limits

- A change of leader, or an error of its own store calls, cancels the running jobs. That loses the bytes in flight.
- An import is one encode. It outlasts an outage of the store, but starts its volume again after a change of leader or a crash of its server.
- On a saturated link, a job lasts up to 90 s, and a delete in its volume waits for it.
- Reads have no window, because one that stalls continues without a loss. NFS was not measured.

## Moves, repairs and seals

Their deadlines are per request of at most 1 MiB, and the leader cancels only a job without progress for 5 minutes. None grows with the shard. The listing of a log and the export of a journal have 20 s for up to a million entries.
With all 14 servers behind one shared link of 50 Mbit/s, seals did fail: 77 of 79 failed jobs were canceled because the leader took a server for down, and none hit such a deadline. That is 3.6 Mbit/s per server, and I left it.
