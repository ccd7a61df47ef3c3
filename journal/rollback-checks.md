# An independent check of the rollback rules and the oracle

A tester (a model) who wrote none of it read the fixes of K470 to K472, K520, K550 to K552, K581, K583, K590 and K591, and ran the checks below. They found [K600](bugs/K600-rollbacks-block-new-volumes.md).

## Two replicas on old disks

The union of three logs includes the current one, and a log catches up only after it has listed both peers, so [K590](bugs/K590-one-rollback-makes-an-index-incomplete.md) allows no false 404 within the tolerance.
100 seeds of a temporary scenario agreed. Each rolled back two replicas three times, to one of three backups, while the third ran, lost power or returned late, with or without masters and a seal.

## Histories on real processes

Two runs of 420 s, with 3 masters and 20 servers, had 30 kinds of rounds each, old disks and power losses among them. Neither had a loss, a false 404, wrong bytes, a returned delete or a crash.

| Commit | Acknowledged uploads | Reads whose bytes were returned | Failed reads that no exemption covers |
| --- | --- | --- | --- |
| 387bacd | 5,201 | 38,569 | 397 |
| a8081e0 | 4,989 | 42,171 | 8 |

389 of those followed a pause of 4 servers, 4 s after a wipe of 4 others. The checker had taken the status of 2 s after the wipe for a recovery.
15 came from idle clients without a leader, after every server had changed its address. One met a server that took a new ID.
Each total power loss with wiped servers needed `acknowledge` for 4 volumes, and lost no photo.

A third run, on 876fce7, had 4,822 acknowledged uploads, 3,486 deletes and 38,184 successful reads, with the same result. One promised read and one delete failed, both from idle clients with outdated addresses,
and 15 deletes met a server that took a new ID. No promised read took over 2 s.

## The oracle

[K570](bugs/K570-oracle-ignores-parity.md) excuses an erased copy only if it decodes the whole record. It still reports 5 erased shards, and 4 with a corrupt fifth.

`recordCopies` does not decode, so a photo that only parity holds after a fault is not checked from then on. That gap is older than K570.
With `isDecodable` added there, the oracle reported such a planted erasure, and 80 seeds and 476 cases of the sweep passed. That is too few to rule out false reports, so the change is not in the tests.
