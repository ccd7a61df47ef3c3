# K180: `acknowledge --drop-files` erased shards that an unreachable server could have completed

**Found by** an independent tester of the fixes to logs and drops (a model). One block was corrupt in 4 shards, and a firewall rejected connections to the server of a fifth, which sent heartbeats.
The command succeeded. After the firewall was repaired, 4 photos got 503 for good.

**Cause.** The last attempt at the omitted photos skips such a server, and the refusal of K178 covered only failed directories.

**Fix.** `describeMissingEvidence` defines once what a running server may have but cannot serve: a failed directory, or the files of an unusable server. `acknowledge --drop-files`, `salvage` and `retire` all use it.

**Cost.** The command fails until that server is reachable or stopped. The error names it.

**Test.** `lifecycle.TestDiscardIsRefusedWhileEvidenceIsMissing` fails without the fix. With the tester's script, the command fails and every photo returns.
