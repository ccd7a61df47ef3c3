# K317: `retire` erased shards beside a server that exited on its read-only disk

**Found by** an independent tester (a model) as a lead, and reproduced on real processes by a developer (a model). 4 servers were down, and a fifth was restarted on its only disk, which was read-only.
It exited. `salvage` printed its photos as lost, and `retire` erased the other 9 shards, with which its intact tenth would have decoded every photo.

**Cause.** A server without a usable directory exited, so the leader saw a server that is down. The rule of K181 covered only those that send heartbeats.

**Fix.** Such a server reports its address and directory to the leader. That is no heartbeat and starts no boot, so it displaces no other process and changes no repair.
The masters store the report, and it counts as a failed directory until the server has started, or for 15 s. On a read-only disk the process stays, and repeats the start and the report every 3 s.
On real processes, `retire` was refused before and after a change of leader, and 28 of 28 photos were saved after the remount. Without the fix, 18 of 33 were.

In a first attempt the server ran as `unwritable`. But each start is a new boot, and a read-only disk cannot record that it is superseded. The original thus displaced a working copy of its disk,
which is the usual rescue: 8 of 8 photos were readable before it started, and 0 after. That was undone. With the fix, 35 of 35 stay readable.

**Cost.** A server that keeps failing its start blocks the commands of K181, until 15 s after it is stopped. An exit takes up to 2 s longer without a leader.

**Limits.** The server still counts as merely down if it cannot reach the leader, has changed its address, or exits on another fault without a supervisor.
So does one whose hung disk makes each start take longer than 15 s, between its reports. Masters of earlier releases ignore the report.

**Tests.** `wholecluster.TestScenarios/retire-beside-a-read-only-server` fails without the fix. `registry.TestStartFailureCountsAsAFailedDirectory` covers the timeout and a change of leader.

[K503](K503-unreported-start-failures.md) covers the new address and the hung start.
