# Rules of the volume lifecycle

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Writable volumes

The leader keeps one volume that accepts uploads per 2 live servers, and at least 4. It creates another as
soon as one fills, loses a replica or its quorum, or has a log that is slow to catch up.
A new volume needs 14 registered servers, 10 of them
live. Otherwise `status --json` gives the cause in `pool_failure`. It takes its first upload once every
member that answers polls and can write its journal has caught up, or after 1 minute. That needs the disks of the 3 replicas, and no particular other one.

If a replica has not created its log after 2 s, the members that lack their files are avoided as replicas, even if two replicas then share a rack. If every volume
waits like that, the leader creates one more. It does neither while more than 4 servers are that slow.

Each rack gets a share of a volume's members in proportion to its capacity, but at most 4 if the other racks can hold the rest.
Replicas are servers that reach each other. A volume is sealed 30 s after a link between its replicas is cut.

### Upload permits

A replica acknowledges an upload only while it has a *permit* for the volume, which it keeps in memory. The leader renews permits through heartbeats, and revokes those of a volume without a quorum.
So without a leader, a volume takes uploads for about 10 minutes, or until one of its replicas restarts.

The leader knows that a permit has ended once its replica confirms the revocation, or 10 minutes after the last renewal. A new leader counts from its election.
For 11 minutes after a start on another address, host or path, a replica confirms nothing, because it may be a copy whose original still runs.
Three replicas whose clocks were all stopped, as in paused virtual machines, can outlast that. If they then take uploads for a retired volume, their logs stay for a salvage.

### Space

A new volume takes only a server's *headroom*: its free space without these reserves.

| Reserve | Size |
| --- | --- |
| Seals | What the unsealed volumes will still write to its logs and shards |
| Compactions | One of the largest shards per directory, and one more |
| The repair of one server | Its share of the fullest server's data, in a cluster of more than 14 |

While headroom is short, new volumes are smaller than `--volume-size`. Once none can be created and the last one is full, uploads are
refused at once as `out_of_space`. In the model of `TestFullClusterKeepsRoomToCompactAndRepair`, 300 servers of 5 TB are then 98% full.
Deletes, compactions and repairs continue, and uploads resume when they free space. A job starts only if it fits beside the running ones.

## Seal

A volume is sealed when its log is full, fails, has an unreadable block or damage that no peer can repair, stands beside an unreadable one or is found removed or replaced, when a replica has been down for the repair delay (at
most 30 s), when a log has not caught up for 30 s, when a replica has to move,
by `--max-garbage-age`, or by `bellstore seal`.

1. Commit the state `sealing`. Unless all 3 replicas confirm it, wait 2 s after 10 slots have, for primaries of the previous release.
2. Encode the union of the live logs onto every live member with space. While fewer than 10 qualify, lost and full members other than
   the replicas are replaced. After a failed attempt, the encoder skips members whose transfers fail. Once each replica has failed to encode several logs, the other members take turns.
   After several, more members are replaced.
   Each run draws its own generation, so a repeated request cannot mix the shards of two runs.
   If no replica is live, the volume is encoded with an empty index if it never took an upload, or after `bellstore acknowledge VOLUME`.
3. Commit the state `sealed` with the new generation. Repair adds any missing shards.
4. Check that each needle of each log is indexed or deleted. If one is not, encode again with that log.
5. When all 14 shards are reported, commit a placement without replicas, and drop the logs.

A log that remains 5 minutes after step 4, or that turns up later, goes through steps 4 and 5, and its encode waits for 14 live members. If a needle is corrupt in every log, the other
needles are encoded, and the logs are kept until `bellstore acknowledge --drop-files`, or until that photo is deleted: step 4 is repeated periodically, and another encode then completes the index. A volume that was encoded with neither a caught-up log nor all
three unmarked is *incomplete*: a photo that its index lacks gets 503, never 404. It is completed if all replicas
return, even on old disks. The other logs are kept for that: for the repair delay if a log is marked, and for `--max-garbage-age` if a replica is down.
After the repair delay, `acknowledge`, `seal`, `compact` or a drain of their server releases them. The volume then stays `incomplete` in `status` until `bellstore acknowledge`, unless it never took an upload.
`bellstore seal` does not wait for logs that are kept only for corrupt needles.
A corrupt or unreadable needle that a complete index lacks was never acknowledged. It leaves the index complete, and keeps no log.

### Lost and damaged logs

After a start, a log proves no absence until it has *caught up*: it has merged both other logs, one of which must be current.
An old disk cannot be told from a current one, so a server *marks* each loss that it can detect:

| Loss | Evidence that outlasts a restart |
| --- | --- |
| The log is missing or outdated, or its directory is | Every directory lists the log's revision in `expected` |
| The log is truncated, or a frame header is damaged | The checkpoint has a digest of the synced needles |
| The log cannot be opened | The file, which is kept |
| A scrub finds another file under the log's name | That file gets the open log's checkpoint |

A volume that is created after a loss has no mark, and neither has a log whose unsynced end was torn by a power loss.
A mark ends when the log catches up from a peer that has caught up, when it has copied back exactly the needles that it lost, or when the missing file returns.

While one log is marked and none has caught up, the volume serves the photos that it has, answers other IDs with 503, and is sealed as incomplete.
The same holds for three empty logs of a volume with an upload mark, and if one log is rolled back and each other one is too, or has never caught up.
A log that is unreadable or has lost frames is kept until the index is complete, or until `bellstore acknowledge --drop-files`.

## Move

1. Copy the shard to the target, which verifies it. An unsealed volume has nothing to copy.
2. Commit an epoch with the target as a second holder of the slot.
3. When one report of the target shows a full sync and a verified shard, commit an epoch without the source.
   If the target goes down, or completes no sync in time, commit one without the target.
4. Drop the source's shard and journal.

Each epoch is issued only after 10 slots have reported a full sync under the one before. Reads continue meanwhile.

The leader paces all epochs with one window per server. A server is busy with an epoch until it reports a full sync under it, or a quorum has.
After 2 s, its write of the epoch is enough. A volume gets its next epoch once 10 of its members have room in their windows,
so reads and slow disks lower the rate. Volumes that survive at most one more failure go first, then other repairs and seals, then moves and compactions.
While a volume waits, its members have a window of one for the less urgent volumes.

## Repair

| Condition | Action | Waits for the repair delay |
| --- | --- | --- |
| A member is down | Rebuild its shard on another server, then move the slot there | Yes |
| A live member has not caught up, although 10 others have | The same | Yes, and 10 s more |
| 11 or fewer shards survive | The same | No |
| A new, empty server has taken a member's address, or the member has no directory in service | The same | No |
| An operation needs the slot of a member that is down | The same | No |
| A live member's shard is missing or corrupt | Rebuild it in place, or elsewhere if that keeps failing, or the server is full or busy | No |
| A missing shard is found on another server | Verify and adopt it | No |

A server is *busy* once it is the target of 1.5 times the mean number of pending rebuilds, so the whole cluster rebuilds a failed disk or server.
A shard goes to a rack that has one already, up to 4, rather than to a busy server. A corrupt shard stays, because most of its blocks need no decoding.
`status` estimates the time to full redundancy from the rate of the last minute.

One job decodes all missing shards of a volume, and skips a target that fails. After the masters start, servers that have not reported are
given up to 30 s. Below 10 live members nothing is changed or dropped, until an operator salvages the volume.
The one exception is a sealed volume with 9 live members, and a tenth shard on another live server. That server joins, once 9 other slots have reported a full sync under the current epoch.

### Undecodable blocks

A rebuild fails if one block is corrupt or missing in 5 shards. The volume then recovers as follows:

1. Lost members are replaced, and the decodable photos are encoded into a new generation on all 14. The damage may lie outside
   a photo, so its checksum is also tried on the corrupt blocks: its own, each other one, and all others. A photo is omitted only
   if every source has replied, and none of these matches. If none is omitted, the volume is healthy again.
2. The new index is incomplete, so reads of omitted photos get 503, and `status` shows the volume as `incomplete`.
   A delete of any ID succeeds, unless a reachable index, a retained one too, lists its key and cookie with another checksum: that is 404. It deletes only a photo with exactly that ID.
3. The new shards name the damaged generation as *retained*. None of its files is dropped, on any server. They still
   hold the bytes of photos that are deleted later, and a drain of their server fails.
4. A member periodically tries to decode some of the omitted photos. If one succeeds, the volume is encoded again. Once
   each is recovered or deleted, the retained files are dropped.
5. If no server will return, `bellstore acknowledge --drop-files` makes a last attempt on every omitted photo, and then drops the retained files.
   Like a compaction, it needs 14 live members. The attempt is repeated if a source is silent or overloaded, or has an I/O error.
   The command fails while evidence is missing.

### Full members

A compaction and the recovery above need space on all 14 members. The shard of a full member, or of one whose transfers keep failing for 10 s while it is live, is first moved to a server with
space for two shards, but not into another rack that has 4 already, unless that only swaps the counts of the two racks. Without such a server, the volume waits. A shard is estimated at a tenth of the volume. For the choice of the members
to replace, the estimate grows while encodes keep running out of space.

## Failed, full and stalled directories

| Condition | What the server does |
| --- | --- |
| An I/O error, and a write probe fails too | Takes the directory out of service until its disk is replaced, or the next start. Its journals move to the other directories, and its shards and logs are repaired |
| The directory is unmounted, loses a subdirectory, or shows the identity of another server | The same |
| The disk is full | Refuses uploads and shards. Journals and state files take space from the 2 MiB file `reserve`. At least 45,000 tombstones fit, or 20,000 if the disk filled while the file had 1 MiB. The last 512 KiB keep new epochs and drops working, and the file's inode does so on a disk without free inodes |
| An operation stalls | Avoids the directory for new files. Heartbeats stop waiting for it |
| An append stalls for seconds | Refuses the uploads of that log until the append ends. Other logs get its share of the upload capacity |
| An operation runs for 60 s | Takes the directory out of service. A drop, a job or a new log that waits for it fails, and a start continues with the other directories |

Each directory also gets a periodic write probe, which refills the reserve. A probe that finds no space makes the directory report 0 free bytes.

## Missing directories

Every directory lists the journals that the server has had in any of them. At a start, a listed journal that is not found is
damaged, not empty. Volumes that are created later are not affected.

| Found at start | What the server does |
| --- | --- |
| An empty or absent directory | Takes it for a new or wiped disk, and uses it. If all are empty, it is a new server |
| A directory, or one of its empty subdirectories, at or under a mount point that is not mounted | Leaves it out of service, and writes nothing there. With no other directory, it exits |
| Only unusable directories, one of them read-only | Tells the leader, and repeats the start every 3 s |
| A directory without an identity, while the host's state directory hangs | Leaves it out of service |
| An absent directory that `disk add` has recorded | Leaves it out of service |
| A drained directory that has its identity again | Merges its files, and drains it again |
| A directory that was missing before | Merges its files with their replacements |
| A directory or a subdirectory of another server | Exits, and names it |
| Only directories that may be outdated | Tells the leader, and exits |

A mount point is expected if `/etc/fstab` lists it, or if it has held a data directory or a subdirectory. The latter is recorded in the server's other
directories, and in `mounts/` of the host's *state directory*: `$STATE_DIRECTORY`, `$XDG_STATE_HOME/bellstore` or `~/.local/state/bellstore`.
To use such a directory without its mount, create the empty file `allow-unmounted` in it. A subdirectory that holds a journal, a log or a shard counts as a copy, and needs no mount.
A directory that is unmounted or replaced under a running server takes no further file, and goes out of service.

A directory that a run has lacked is outdated, and must not start alone. So each directory records the set of those in service, and the state directory records those that are up to date.
A start needs one directory of the host's record, or every directory that the present ones name. A failed disk and a move of all disks thus need no option.
Otherwise, restore the missing directory. If it is lost, start once with `--accept-missing-directories`: the logs and journals then count as damaged until they have caught up.
If a directory that was given up returns alone on another host, it is an old disk. So is one that left while the state directory took no write.

Keep the state directory off the data disks, and in a container on a persistent volume. A bound path is a mount point there even if the host has not mounted its disk,
so make the container's start depend on that mount.

## Dropping files

The leader proposes each drop, and the server verifies it with 10 members. Obsolete files delay the moves, compactions and scrubs
of their volume for at most 20 s. A move or a drain fails if its source cannot drop them, and `compact` if any server cannot.

## Operations

An operation is committed before the command returns, and survives a change of leader. It ends when its
work is committed and the live servers have dropped the obsolete files. It fails, with the reason, when a
volume has been unable to act for 30 s or its jobs keep failing.

| Command | Notes |
| --- | --- |
| `seal` | `--all` covers the volumes that are unsealed at that moment, except those whose primary shows that they are empty |
| `move` | The target must be live and hold no other slot of the volume |
| `rebalance` | Restores the rack tolerance, and moves sealed shards until servers and racks are even. `--fraction` moves random ones, and needs 15 servers. A move waits 30 s for a target. Failed moves are replaced, until 3 rounds have had failures |
| `drain` | Needs 14 other live servers, and the ID of a server whose address another has had. It fails if a shard has no target for about 90 s. The server gets no new slots, unless the drain fails or is canceled. Once it is empty and stopped, it leaves `status`, so draining also retires a dead server. It fails for a server that may hold missing photos. `--cancel` puts a drained server back in service, under a new ID |
| `scrub` | Reads each live member's files from the device in turn, and repairs what it finds |
| `compact` | Writes a new generation on all 14 members. Skips a volume if reports from after the request show no deleted photo within 10 s |

The leader also rebalances by itself, a few shards at a time. Moves for the load alone
wait while an operation runs, and for an hour after a `move` or a `rebalance --fraction`.

`status --json` shows in `wait_reason` what a volume is waiting for. A volume is `stalled`, and `status` exits with 3, once a job has kept failing,
an encode has lacked targets, or an obsolete file has stayed, for a minute. The masters keep the last 4,096 events,
each with its reason, and the leader logs all of them.

## Job limits

The leader limits the running jobs of each class, per server and in total, and the rate at which they start. A more urgent class has higher limits:

1. A rebuild with 11 or fewer shards. It cancels the volume's slower rebuild.
2. Other repairs, and seals.
3. Moves, and requested scrubs and compactions.
4. Periodic scrubs and automatic compactions, in the order in which they became due.

Within a class, the volume with the lowest failure tolerance goes first, then the one with the most reconstructed reads.
A seal or a repair cancels its volume's scrub or move, which starts again afterwards.
A job without progress for 5 minutes fails, and a failed job is retried with exponential backoff.

A server with more disks runs more jobs, and up to 4 rebuilds of each class. Each disk runs one periodic scrub. Class 4 waits for a server's rebuilds, unless it is overdue.
A scrub or an erasure has *missed its deadline* once it is late by a tenth of `--scrub-interval` or `--max-garbage-age`, and by a minute. `status` reports that in a note, without changing its exit status.

A job calls a spare beside a source that fails or is silent, and then avoids that source for a while. It waits
for that source only if it cannot finish without it.

### Pacing

Each disk has one scheduler (`internal/storage/ioscheduler`). A read from the page cache bypasses it. While clients read
from the device, it keeps the device's queue short, and the other operations wait in this order:

1. Ranges for a reconstruction, which waits for the slowest of 10.
2. Photos.
3. Index lookups and writes. Writes and jobs together get at most half of the device's queue.
4. Jobs, which first wait briefly for a gap between the reads.

The order is a bounded lead, so no class starves. A request whose deadline has passed never reaches the device. A client's
read that has waited too long gets `overloaded`, or `unavailable` if the disk completed nothing meanwhile. Any other
operation then starts. A reply's header follows the wait, so callers see a slow disk as delay.

A miss costs one operation of the device: cached pages in the middle of its range are read again, because the kernel would split the
read at each. The server also locks its executable in memory, so that cold reads cannot evict it. That needs a `ulimit -l` of the
executable's size, which the systemd unit sets. With less, the server logs a warning at its start.

A job runs at full speed where there has been no recent foreground work. Otherwise it runs in steps, and each class gets a share of the time
of the server that executes it, for its CPU and links, and of every disk that it uses. The *cost* of a step is the recent duration of such steps,
plus the delay of foreground requests, and the next step of the class starts a multiple of that cost later. The cost has a limit, which guarantees a minimum rate.

| Class | Share of a server | Of a disk | Minimum rate of a server, per shard | Of a disk |
| --- | --- | --- | --- | --- |
| Rebuild with 11 or fewer shards, or a log that catches up | 25% | 33% | 0.7 MB/s | 3.1 MB/s |
| Other rebuilds | 12% | 17% | 0.3 MB/s | 1.5 MB/s |
| Seal, compaction, backup | 10% | 10% | 0.3 MB/s | 0.9 MB/s |
| Move | 6% | 6% | 0.2 MB/s | 0.6 MB/s |
| Scrub | 6% | 6% | 1.1 MB/s | 0.6 MB/s |
| Overdue: a seal that starts an hour after the freeze, or a scrub that is late by a tenth of its interval | 50% | 50% | 1.3 MB/s; 9 for a scrub | 4.6 MB/s |

A server's step is small, so that it delays no reply for long, and its cost excludes the waits for disks. The table gives the share at a cost of 3 ms.
It falls to half as steps get slower, and that of a rebuild doubles as they get faster.
A disk reads ahead and writes back 0.9 to 7 MB at once: as much as takes the time of 4 reads, and at most 40 ms.

`bellstore job-share PERCENT` scales all shares and minimum rates, from 25 to 400%, also for running jobs. A server that starts uses 100% until it hears from the leader.

## Master recovery

A former leader requests no votes until its scheduler has stopped, so a delayed command cannot commit in a later term.
A master that starts follows a leader only once it has the term of a caught-up master in every majority, so a deposed
leader cannot commit through it. When the masters start without such a leader, their log may be old or empty.

1. The leader commits a higher *incarnation*. It raises it again if a server reports a higher one, or an
   epoch of this incarnation that the log lacks.
2. It adopts every placement that a live server holds and the log lacks. `status` and operations wait for this.
3. Before it first changes or encodes a volume, or drops one of its files, it fences the members until 10 of them
   report nothing newer, and issues an epoch that adds no member. Other volumes keep their epoch.
4. A shard counts toward a commit, or toward the removal of logs, only once its member has an epoch of this incarnation.

A member that catches up takes the highest fence of its peers, so an old disk does not undo step 3. It does not wait for that write in a volume that was created since.
The leader creates no volume while half of the servers that its placements name have not reported, because a new volume could get the ID of an unreported one.
If those servers are lost for good, salvage or retire their volumes.
A master whose snapshot the leader's log cannot continue, as after an interrupted recovery, erases its Raft files and catches up.
One whose files are damaged moves them aside and does the same.

Master sets keep replaced masters from forming a second group. A master with a failed disk leaves the group until it can write.

The leader commits an empty entry before it sends a drop order, which proves that it still leads.

A recovery without a log loses operations, events and the job share, and the scrub and garbage
timers start again. An `acknowledge` is kept if the placement has it for the current generation.
