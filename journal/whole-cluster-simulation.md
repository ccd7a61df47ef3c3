# Sweeping disk faults through a whole cluster

## Problem

[The first simulation](simulation.md) replaces the storage code and most of the runtime. Reviews kept finding disk bugs in what it replaces,
one at a time, and several were second holes beside an earlier fix. That page also rejected whole servers under `testing/synctest`, because a failure would not replay exactly.
That was the wrong trade: a case takes about a second, so it can be repeated, and its log has shown the cause of every finding so far.
[test/README.md](../test/README.md) has the commands, the faults and the checks.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Isolation | One process for each case | Many bubbles in one process. A corrupt Raft entry made the old masters panic, and a stopped clock needs a real timeout |
| Start state | An image of a stopped cluster | A fresh cluster, which needs 2 to 5 simulated seconds more. An image also gives all cases the same files |
| Naming a call | Operation, kind of file, ordinal on one server, and the server's role | The Nth call. Goroutines reorder calls, and heartbeats add some |
| Victims | One server of each role, and also all at once | One server only. Redundancy hides its bugs: errors destroy nothing, so even 16 failing servers must recover whole |
| The masters' disks | Real files on tmpfs | Raft's in-memory stores, which have no bits to flip |
| A `sync.Mutex` held across a round trip | `wait.Mutex`, for the scheduler's commits | Patching the Go runtime. A goroutine that waits for a `sync.Mutex` stops the fake clock |

The reserve files are left out unless a case fills a disk: 32 MiB of random bytes would be written at each start and copied at each restart.
The rest of a profile is flat, and mostly RPCs between servers.

Wrong guesses about the checks, each of which failed a correct cluster:

- That every fault within the tolerance heals by itself. A server whose identity files are all damaged refuses to start, so the test replaces its disks, as an operator would.
- That only volumes with photos have a tolerance. An empty volume that loses all 3 replicas stays unreadable until it is retired.
- That temporary faults end in a healthy volume. A seal while all 3 logs are unmounted leaves it incomplete.

One wrong guess hid a bug. Flipping a placement's bits in all of a master's files also hit the snapshot, whose checksum stopped the master before it read the log.

## Findings

Each has a directed test that failed before its fix, except where another change fixed it.

| Case | Sequence | Fix |
| --- | --- | --- |
| `start/EIO/stat-sealed.journal-1/all` | One failed call while a journal is read made the start replace the intact file by an empty one. On 5 members, the volume lost its quorum for good | The file is set aside, and each later start tries to merge it. Failing the start would cost a whole server for one bad sector |
| `seal/flip-log-last-content/live/three` | The last photo is damaged in all 3 logs, and gets 503. A power loss seconds later drops the unsynced checkpoints, the frames count as torn, and it gets 404 | An idle log syncs its checkpoint after a second. A second sync before each acknowledgement would close the window, at twice the latency |
| `start-with-two-logs/EIO/readdir-replicas-2/primary` | The primary takes an upload without one directory, and then starts with the other out of service, beside two old replicas. Its outdated log had no mark: false not found | A start also reads `expected` from its own failed directories. Marking every log beside a failed directory would make volumes incomplete after each restart with a dead disk |
| `seal/lose-file-identity/live/first` | A server without identity files took a new ID and no cluster, ignored its logs, and kept their deleted photos | Such directories stay out of service |
| `upload/unmount-journal/stopped/three` | A directory returns after its shard was rebuilt. Neither copy was verified, so neither was dropped | A second copy on the member starts a verification too |
| `salvage/EIO/read-sealed.shard-1/all` | One failed read at a start left an intact shard unopened. The salvage listed its photos as lost and recorded it as read, and `retire` erased it | A record covers no unopened shard, so `retire` refuses |
| `salvage` | Two fields of a report had one CBOR key, and the encoder silently omitted both. No salvage could finish | A test checks the keys of every struct |
| Seed 92 | After a compaction, 6 members return on old disks. The leader still has their old reports, and drops the only copies of some photos | Servers verify drops, which was being built at the time |

## The full runs

All ran on a loaded 32-core virtual machine, without coverage counters. The 89% in test/README.md is that of the default sample.

| Run | Code | Result |
| --- | --- | --- |
| The full sweep | b14f5ff, before the fixes and the stricter checks below | 14,708 cases, of which 14,707 fired. 5 failed |
| Seeds, stopped for the fixes | The first 3 fixes below, and the stricter checks | About 1,130 started. 2 failed |
| Seeds | e2e1589, with all 5 fixes | 10,000 seeds from 0, in batches of 250. A fault fired in 9,999, and 1 failed |
| The classes of the failed cases, and salvages of corrupt blocks | bc2c055, and the exception for bad sectors | 66 cases. None failed |

A second full sweep, of 13f7ea2 with the stricter checks, failed 3 of 15,107 cases, all of `salvage/truncate-shard-index`. `retire` erased truncated shards that the salvage
had opened but could not read, although their photos were intact. A record now covers no shard that is corrupt before or after the salvage's reads.
The salvage's cases, about 2,900, were repeated on that fix, and none failed.

| Case | Sequence | Fix |
| --- | --- | --- |
| `start/clone/live/four` | A server and its copy start in one microsecond, and choose equal versions. Neither supersedes the other: false not found | Every version has 20 random low bits |
| `delete/unmount/live/four`, and 2 more | 4 members cannot persist a new epoch. Each holds a read for 750 ms, and reads fail | A failed journal write ends the wait, as a stalled one did |
| Seeds 9234 and 8965 | 2 replicas are cut off from their peers, and reply slowly. The estimate of the second decides when the first is late, so reads fail without asking the third | Hedges rank the sources by their estimates. Seed 9234 had failed in 3 of 4 series of up to 15 runs, and then passed 80 runs |
| `salvage/flip-shard-record-size/live/all` | A salvage lists an intact photo as lost, because its block is corrupt in 5 shards, and `retire` erases it | An undecodable block is read unverified, and the photo's checksum decides |
| `upload/lose-file-journal/stopped/all` | No member can get a lease, and the status says healthy | Servers report damaged journals |
| `acknowledge/persistent-EIO/read-sealed.shard-1/member` | A forced acknowledgement erases a shard of which every read has failed | None: the check was wrong. It now releases the photos of that file alone |

Two findings were fixed later:

- An encode omitted an intact photo in an undecodable block, and `acknowledge --drop-files` erased it. See [undecodable blocks](salvage.md#undecodable-blocks).
- Seed 6923 did not recover in some runs, and the checks were wrong. It clones a server, and then wipes 4, the original among them. The clone and the
  original now have different IDs, and both become members of new volumes. The end of the run destroys the clone and replaces the disks of the 4,
  so those volumes lose 5 members at once. The checks counted a clone as its original. A volume now counts as beyond the tolerance if
  both were its members under different IDs, and fewer than 10 members without a permanent fault remain. The older volumes lose only 4, and their reads are still checked.
  The seed then passed 60 runs. The rule ends the wait for recovery in 1 run of the 500 seeds from 6500. A first version, which also counted faulty servers that were no members, did so in 3.

The mutant that takes a lost journal for an empty one escaped its cases in 1 image of 10, and repeats of a case share their image. Its cases now remove only the journal files, and found it with 70 of 70 images.

### Review of the exceptions

| Exception | Result |
| --- | --- |
| Photos that a salvage of corrupt files lists as lost | Removed |
| A 404 after damage to all 3 replicas | It covered any damage, lost disks too, and old photos after any disk error. It now needs changed bytes in each log, and a lost checkpoint |
| Copies after a further fault | Each fault recomputed the surviving copies, and so forgot an earlier erasure. They are now checked first, as before the removal of a clone |
| Incomplete volumes, and the logs that they keep | Kept. After the recovery each of their photos must still be readable, so no wrong answer passes |
| Empty volumes without replicas | Kept. They have no acknowledged photo |

The mutant that replaces an unreadable journal wrote the replacement to a random directory, which spared about half of the originals. It now overwrites all.

## Does it find the known bugs?

"Old" is the code of commit 88f8175, with the network hooks. "Mutation" is an edit of the present code in `test/mutation/wholecluster_test.go`, which CI repeats.
Only the cases of the sweep that match a bug were run, and no random seeds.

| Bug | Found by | Violation | On |
| --- | --- | --- | --- |
| A flipped bit in one master's log erases a volume | `compaction/masters-flip-placement/19.2/1`, and others | Failed reads of a volume in state 6; 0 of 14 shards; panics | Old |
| The only intact log cannot be opened | `start-on-old-replicas/EACCES/open-writable.log-1/primary` | False not found | Old, mutation |
| Unmounted directories get empty journals | `upload/unmount-journal/stopped/all`, `upload/lose-journal/stopped/all` | Returned delete | Old, mutation |
| An unmounted disk counts as wiped | `upload/unmount/stopped/ten` | No recovery | Old, mutation |
| A clone starts while its original is down | `delete/clone/stopped/second` | Returned delete, false not found | Old, mutation |
| `retire` erases the shards of members that returned | `salvage` | Erased last copy | Old, mutation |
| A restart turns log damage into 404 | `scrub/flip-log-first-synced-offset/stopped/three` | False not found | Old, mutation |
| A wrong checksum deletes a photo that no index lists | `seal/unmount-log/stopped/three` | False not found | Mutation |

The disk bugs in the tables of [simulation.md](simulation.md), each with its fix removed from the old code:

| Bug | Result |
| --- | --- |
| A start lacks descriptors for the journals | Found: `start/EMFILE/open-sealed.journal-1/all`, failed reads |
| A start lacks a descriptor for a log, beside two old replicas | Found: `start-on-old-replicas/EMFILE/open-writable.log-1/primary`, false not found |
| A wrong checksum on an incomplete volume | Found: `acknowledge`, false not found |
| A clone runs beside its original | Found: `upload/clone/live/first`, false not found and returned deletes |
| A log is cut one byte before the end of a frame header | **Missed.** Torn writes end at sector boundaries, so it needs one photo size in 512 |
| A kill before a sync, and then a full disk | **Missed.** It loses only a tombstone that was never acknowledged |
| The directory sync of a journal's rewrite gets ENOSPC | **Missed.** It needs a second fault, to cause the rewrite |
| A sync fails while a log opens | **Missed.** It needs a restart, an upload and a power loss after that, in this order |
| A fence is confirmed on the wrong disk | **Missed.** No client sees it without two groups of masters |
| ENOSPC while two logs are combined | **Not shown.** The old code fails `start-with-two-logs` before any such fault, and the marks of logs hide the removal from the present code |
| Salvage reads only the current generation | **Not run.** No case salvages a volume with two generations |

The sweep finds the bugs that need one fault, on any number of servers. It misses those that need a chain of particular faults, so their directed tests stay.
