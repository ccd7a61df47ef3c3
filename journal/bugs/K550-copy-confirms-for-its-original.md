# K550: a copy of a replica confirmed the revocation of its original's permit

**Trigger.** 10 members of a writable volume, with all 3 replicas, are cut from the leader. The operator takes them for lost, starts a copy of one replica's disks
beside the leader, and retires or salvages the volume. The command did not wait, and the 10 members then acknowledged uploads to a retired volume, as in K192.

**Cause.** The leader keeps permits by server ID. The copy returned the token of a set without the volume, which proved nothing about the original.

| Option | Verdict |
| --- | --- |
| No confirmations: always wait for an expiry | Sound and shorter, but every salvage soon after a failure or an election would wait up to 10 minutes |
| Distrust every boot that is younger than a permit | The same wait after a power loss, where no earlier boot can run |
| The leader notices a changed address or location | A new leader has not seen the change, and trusts the copy for the permits of the earlier leader |
| The server reports that it may have a running predecessor (chosen) | One flag in the heartbeat, and one in `peers` |

A start sets the flag if its address or location differs from that of the previous boot, or of a missed one. With both equal, the directory lock shows that the earlier process has ended.
The flag is stored, because the second start of a copy looks like an ordinary restart. It ends 11 minutes after the first response of a leader, from which on the original gets no renewal.

**Cost.** For those 11 minutes, a salvage whose only live replicas have moved waits as if none were live.

**Limit.** A clone of a whole machine that keeps its host name, paths and address on the other side of a partition looks like a restart.

**Tests.** The scenarios `permits-of-a-superseded-replica` and `permits-of-a-superseded-replica-after-restarts` acknowledged an upload after the retirement without the fix.
`gossip.TestPredecessorOutlastsARestartAndEndsAfterItsPermits` covers the end of the flag.
