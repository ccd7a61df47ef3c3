# The exclusions of the guarantees, against the brief

A model that wrote none of the code compared the manual of 8072b2b with the brief, and listed each exclusion that narrows one of its five promises. This page says what became of each.
"No fix" means that two histories which need different answers look the same to every reachable node.

| Exclusion | Verdict |
| --- | --- |
| At most one duplicate | [Fixed](duplicates-in-a-partition.md) up to 4, and 5 without a move. No fix beyond |
| A replica that is restored with its memory | [Fixed](bugs/K1007-replica-restored-with-its-memory.md) while another replica answers |
| Old disks and members that are catching up count toward the 4 | No fix. Such a member may have lost tombstones, and with 5 more absent none may have the latest. Their shards do serve reconstructions |
| All 3 replicas are rolled back, one within its last start | Past the tolerance. The other 11 members could detect it only if each upload reached them before its acknowledgement, which is replication to more than 3 |
| Over 4 members are rolled back, and the informed peers answer late | Past the tolerance. Until their answer, this looks like a restart beside 4 dead members, which must serve. A longer wait moves the limit, and delays each such start. Reporting the rollback after the late answer was not built, and would not take back the reads |
| A partial rollback within a minute and a start | It counts as one of the 4, so it breaks no promise by itself |
| A delete that got 404 from f728bdf | That delete was never acknowledged, and left no record |
| `accept-rollback`, false statements to `restore`, and `--cache-max-age` | Each is an operator's explicit choice between availability and deletes. The default refuses |
| A restore loses what follows the covered time | The brief's next target states that |
| The bound needs an answering address | The brief's own check has that condition |
| CRC-32C misses 1 change in 4 billion | Any checksum has such a rate. A longer one needs longer IDs, and every stored ID stays |
| Round trips, CPU time, photo size and links lift the 2 s bound | Physics. The failures below those limits are open bugs in the known issues |
| Without TLS, a hung disk can pause its server | That server is then one of the 4, and readers go around it |
| Uploads are refused beside over 4 slow or cut servers | Past the tolerance: their photos could not be read |
| A delete fails while all 3 replicas are unreachable | Past the tolerance. The brief promises nothing about a delete that is not acknowledged |
| `list` fails after a lost log and a restart of the others | No fix: [the two histories](log-marks.md#when-a-mark-clears) are equal. No photo is unreadable |
| A master commits a wrong placement, or a volume ID collides | No photo is erased, and a salvage serves it again |
| Stopped clocks on all 3 replicas during a `retire` | The operator has given the volume up, and the files stay for a salvage |

[Another page](site-exclusions.md) has the two exclusions of attached sites.
