# Two runs of one encode

## Problem

A `RunJob` request both starts and polls a job. An executor that has restarted, or has let the job expire, runs it again, and a delete in
between gives the second run another layout. If both runs use one generation, the planner counts their shards together, although they cannot be decoded together.

Four rules guarded against that. A target refused a second manifest, a job never skipped that refusal, the scheduler allowed no skipped target
after its first poll, and neither did a transmission that the transport repeated. The last had no test. None covered a shard of the first run
that returns later, with a directory or an old disk.

## Options

| Option | Verdict |
| --- | --- |
| Servers report a manifest checksum, and the planner compares them before the commit | Not built. A skipped target may be down at the commit, so its shard is seen only afterwards |
| The same, and a differing shard counts as corrupt at any time | Not built. No record says which manifest was committed. The repair would also have to avoid that shard's manifest, and its server refuses both the replacement and the drop |
| Each run adds a random offset to the generation, and returns it | Chosen. The shards of any other run are then an abandoned generation, which the planner already drops |

`TestRepeatedEncodeWritesAnotherGeneration` repeats a request while the holders of the first run's shards are unreachable, and fails without the offset.
Two runs draw the same offset once in 2^40.

## Mixed versions

An older master sends no offset bound, and an older executor ignores it. The field that allows skipped targets was renamed in the same commit, so such a
pair skips none, and the target's refusal of a second manifest still covers it. A seal with a member that only sends heartbeats waits until both are upgraded.
