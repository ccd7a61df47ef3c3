# K317: `retire` erases shards beside a server that exits on its read-only disk

**Found by** an independent tester (a model) as a lead, and reproduced on real processes by a developer (a model). 4 servers were down, and a fifth was restarted on its only disk, which was read-only.
It exited. `salvage` printed its photos as lost, and `retire` erased the other 9 shards, with which its intact tenth would have decoded every photo.

**Cause.** A server without a usable directory exits, so the leader sees a server that is down. The rule of K181 covers only those that send heartbeats.

**Still open.**

| Attempt | Outcome on real processes |
| --- | --- |
| The server reads its identity from the failed directory, and runs as `unwritable` | `salvage` and `retire` were refused, and all 9 shards stayed. But each start is a new boot, and a read-only disk cannot record that it is superseded. The original thus displaced a working copy of its disk, which is the usual rescue: 8 of 8 photos were readable before it started, and 0 after. Undone |

A process that reports its directories without a boot would avoid that. It needs a new kind of heartbeat, and was not built.
The shard on the read-only disk is not erased, so a later salvage saves the photos of that shard.

**Test.** `wholecluster.TestScenarios/retire-beside-a-read-only-server` is the expected failure.
