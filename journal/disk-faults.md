# Lost logs, and full, hung or congested disks

A review raised the first four problems. The tests in `test/faults` found the rest. These decisions rest on
reasoning and on tests. Only the section on congested disks has measurements.

## Three lost logs gave 404

A replica that has lost its log creates an empty one and merges its peers. If all three did so, they agreed on an
empty volume, took uploads again and denied the lost photos. Nothing told a replacement from the log of a new volume.

| Option | Result |
| --- | --- |
| A journal without a log means a loss | Wrong after a crash between their creation, and blind if one disk held both |
| The master commits a second epoch before the first upload | Exact, but adds a state and a commit to every volume |
| An *upload mark* in the deletion journal (chosen) | The journal is already a grow-only set on 14 servers, so it needs no new format or message |

The primary stores the mark in the background. Waiting would add up to 2 s to a volume's first upload, and the gap
of one fsync matters only if all three logs are lost within it. The replacements now never catch up, which exposed
a second defect: such a volume refused uploads but kept its entry in the pool. It leaves after 10 s and is sealed after 30 s.

## An incomplete index counted as healthy

`degraded` was the obvious value, but it would never clear, and would hide every later loss of redundancy. It has its
own value. The first version was wrong: wiping one rack left a cluster `incomplete` for good, because a volume
had been created on a replica that was already dead. That volume never took an upload, so the status now needs the mark too.

## A full disk could not be emptied

A drop needs the new epoch in the journal, and that write failed. Dropping under an unpersisted epoch would have
weakened the fence, and left deletes failing. A free-space floor needs a `statfs` per append, and another program
ignores it. So each directory holds a 1 MiB reserve file. It shrinks in steps of 32 KiB, because a log would take all
of it at once. The first drop frees a whole shard, so it need not be large.

## A hung disk stalled the whole server

One poll covers all volumes that two servers share, and it waited for its journal writes. Heartbeats waited for
their file checks. One timeout cannot serve both needs: a lease lasts under 2 s, but a busy disk can sync for
longer than that without having failed. So others stop waiting after 0.5 s, and the directory leaves service after 60 s.
A wrapper around every file call was rejected: it costs a goroutine per read, and an abandoned read could later write
into a reused buffer. Reads of the hung disk therefore still block, and readers hedge around them.

Appends to a hung log still kept their admission slots, so about 600 of them stopped the uploads of every directory.
Releasing the slots when the directory leaves service would take up to 2 minutes, and never happen if one file hangs.
A limit per directory would change how a healthy server handles overload. So an append gives up its slot at its
transfer timeout, and its log refuses uploads until it ends, which bounds the memory outside admission.

## A full disk hid the smaller of two logs

A start that could not merge two logs of a volume closed the smaller one, which can hold the newer photos. Peers on old
disks then caught up from the larger one and answered 404. Making peers distrust such a listing would only turn that
into 503 for photos that are readable. The smaller log now stays open, and serves reads and listings.

## Reads missed their bound on congested disks

This is [finding 12](release-audit.md#12-reads-fail-or-are-slow-when-volumes-are-created-on-slow-disks) of the audit: 4 servers
are cut off, and 4 more have disks at 20 operations and 2 MiB a second. **`vfs.Throttle` removed about 4 in 5 of the slow reads. The rest remain.**

We blamed the 40 concurrent syncs in the goroutine dumps. That was only a part of the cause:

- The violation needs a cold page cache. With a warm one, 3 episodes had no slow read, although writes waited for up to 2.2 s.
  The audit's worst episode had followed a power loss of all servers.
- During a cut with a cold cache, about 4 in 5 of a slow disk's requests were reads. Most of the syncs were waiting for one shared commit of ext4's journal.
- Jobs are paced by the server that runs them, so those of many servers met on one disk. Dumps had up to 15 of their reads on it.

Each run below has 300 sealed volumes and two new-volume cuts, each after a total restart, and about 20,000 reads. A seed fixes the racks
and the times. The machine had other work. The control is `8d3efe3`, or for seed 71003 also `ce46795`, on which the options were built.

| Option | Seed | Reads over 2 s | Slowest, s | Failed uploads | Failed deletes |
| --- | --- | --- | --- | --- | --- |
| Control | 71003, twice | 32 and 1 failed; 33 | 4.0; 5.7 | 122; 82 | 68; 7 |
| | 71004; 71005 | 46; 77 | 5.8; 6.5 | 150; 81 | 6; 7 |
| One job step a second on a congested disk | 71003, twice | 5; 26 | 5.5; 3.9 | 89; 47 | 1; 6 |
| At most 2 writebacks on a congested disk | 71003 | 28 | 5.5 | 0 | 7 |
| Both, with no timeout for a writeback's wait | 71003 | 1 | 2.6 | 6 | 4 |
| That, and no spare for a slow range before 1.2 s | 71003 | 8 | 4.9 | 181 | 12 |
| **Both, with steps one slow read apart and a timeout of 3 s (chosen)** | 71003; 71004; 71005 | 15; 11; 2 | 2.6; 2.9; 2.1 | 105; 17; 140 | 10; 5; 7 |
| That, and `FADV_RANDOM` on shards, since readahead splits some reads in two | 71004; 71005 | 11; 8 | 7.1; 4.6 | 83; 16 | 20; 5 |

The last three controls alternated with the chosen option: 156 slow reads against 28, 313 failed uploads against 262, and 20 failed deletes
against 22. One pair of slow cuts after a restart had 24 against 2, 279 against 0, and 60 against 16. Single runs differ by more than
the options do, so the table does not rank them. We chose the one that gives jobs and syncs the higher minimum rate: on a disk that clients
saturate for hours, a repair must still finish. It then gets only 1 to 4 steps a second, shared with the other jobs.

Wrong guess: that this minimum rate lets a repair finish. The queue of steps had no bound, and a request that waited for 20 s restarted its job.
We ran 16 rebuilds of 12 MiB shards from exactly 10 sources in one process, with one source marked as congested by reads of 1 s. None finished in 150 s,
and 90 attempts failed. A step now starts after 10 s in the queue, and all 16 finished in 44 s. The episodes above were not repeated with that timeout.

The limit applies to `sync_file_range`, not to the `fdatasync` after it. A sync costs about 9 operations if it shares no commit, so
a limit on whole syncs would allow about 2 a second, fewer than the deletes need. We did not run that variant.

Without slow reads the throttle costs one `fstat` per sync. Three alternating runs on the machine's shared disk, before and after:

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkUpload`, 16 clients, MB/s | 471, 403, 377 | 413, 402, 457 |
| `BenchmarkDeletes`, 128 at once, per second | 1,103, 1,117, 1,261 | 940, 1,229, 1,181 |
| The same, one at a time | 203, 296, 369 | 257, 301, 294 |

What remains is the clients' own demand. In 8 s of one cut, the 4 disks could serve 640 operations, and served about 400 reads. We traced 288 distinct
slow ones: 162 ranges that a reconstruction needed, 69 ranges for hedges, 41 index pages, 10 direct reads and 6 for jobs. We estimate that a wholly cold
cache would need about 60 reads a second of each disk, three times its rate, so no scheduling can keep the bound for every load.
A congested server could still serve hedges only from its page cache. We did not try that.

## Smaller findings

- The corruption flag was only in memory, so a restart before the repair hid the damage until the next scrub. The file
  is now extended by one byte, which the size check at start already detects.
- A new server answered 503 until its map arrived: its address book held only itself, that one server answered, and
  so the search never used the bootstrap addresses.
- A delete waited out its whole deadline on a coordinator whose disk hung, because that server still answered probes.
  The server now fails the delete after 3 s without an index lookup, and the client tries another member.
