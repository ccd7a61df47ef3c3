# K442: originals displaced their running copies, whose photos then got 404

**Found by** an independent tester (a model), on f728bdf. The disks of 3 replicas turned read-only, and copies of them took uploads. The originals became writable,
started by themselves and superseded the copies. 30 of 30 acknowledged photos got 404, under HEALTHY.

**Cause.** A start took its version from the wall clock, so the last process to start always won. Its only check asked the address on its own disk.
The marks of [K240](K240-restart-forgets-supersession.md) and [K327](K327-supersession-on-a-failed-disk.md) need an original that has run beside its copy.

## Options

A disk cannot prove that it succeeds the boot that the peers know: a stale original has the same bytes as a rollback, which must start unaided.
They differ only in whether the later boot's disks still exist, and the best local evidence of that is where that boot ran.

| Option | Verdict |
| --- | --- |
| Ask the peers before the start, and then the address that they name | It misses a stopped copy, and a start in a partition. Waiting for a quorum would deadlock a start of all servers on new addresses |
| Refuse a disk that has missed a boot on another address | A rollback with a new address would need an operator. A copy that has taken over the address would be displaced |
| Start anyway, with all files marked | No wrong answer, but the copy's photos stay at 503 although their disks run |
| An entry names its predecessor, and peers refuse a wrong one | The entries lose their total order, so gossip does not converge |
| Only a start in a new location takes the wall clock | An original that moves, or whose container gets a new name, would still win |
| A start adds 1, and its first catch-up jumps ahead (chosen) | Any later start of the old disks is below the copy, whenever it meets a peer. No message is added |

A boot that meets a higher version before its catch-up compares locations, a digest of the host name and the paths. Another location supersedes it. Its own means a rollback,
unless that boot answers on another address, as the clone of a virtual machine does. [K500](K500-rollback-across-a-start.md) covers the rollback.
A random token in the host's state directory was the first idea for the location. A container without a volume loses it at each start, and a copy of a whole machine has it too.

The jump is to the wall clock, and at least 1,000. A larger minimum would put versions ahead of the clock, and a restore of all servers would then be superseded by the masters' entries.
A boot may crash before it stores its jump. The next one recognizes that version by its random remainder.

**Wrong guess.** We expected no cost for a start whose first polls are refused. Four tests of the leases showed a wait for the retry interval, so such a poll is now repeated at once.

## The automatic reclaim is deleted

A superseded server used to resume once the leader judged its successor's disks unnecessary. That guess had needed five fixes (K117, K250, K251, K327, K328), and still had two open leads.
Only an operator knows that disks are lost, so `--reclaim-id` is the one way back. It now marks the logs and journals, which only the automatic path did.
The host's mark of K327 went too, because the peers refuse a disk that could not record its supersession.

**Cost.** A backup that is restored on another machine needs `--reclaim-id` if its server has restarted since the backup. So does the rare server that
[K28](K28-superseded-by-a-stopped-copy.md) helped. If more than 8 members of a volume reclaim at once, it has too few intact journals to catch up. Each start changes its entry twice.

**Limits.** A stopped clone with the same host name and paths counts as a rollback. Entries that f728bdf wrote or relayed have no location, and protect only a boot that answers.
Disks that start 1,000 times without reaching a peer, and once for each millisecond between their last catch-up and the copy's, pass the copy.

**Tests.** Seven `successor` scenarios of `wholecluster.TestScenarios` fail if a start passes every later boot. They cover a running copy, a stopped one, a partition and a cloned host.
`lease.TestBootReplacesOnlyALaterBootOfItsOwnDirectories` has the rule. On real processes, the tester's script reads 30 of 30 photos (2 runs).
