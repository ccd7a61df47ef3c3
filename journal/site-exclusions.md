# What two sites cannot promise

The guarantees exclude a wrong detach, and let deletes, listings and restarts depend on the other site. This page shows which parts a protocol can remove. The network may delay any message, and a machine may pause.

## A wrong detach

| Assumption | Result |
| --- | --- |
| The other site has not detached | **Now checked.** A correct detach leaves no process running here. So a server that has heard the current number since its start rules it out, and without one the command needs a statement ([K1006](bugs/K1006-detach-guard-lost-with-the-leader.md)) |
| Every node of the other site is stopped | **Checked for each node that answers** ([K1342](bugs/K1342-detach-ignores-a-running-peer.md)). No check is possible for the others |
| The first attach has finished | No check is possible |

**A silent site.** In one run, site B has burnt down. In another, only the link has failed. Site A sees the same in both, and must acknowledge a delete in the first, or there is no failover.
So it does in the second, where B has heard nothing and cannot tell that run from one in which A has burnt down. There B must serve the photo, or the survivor serves nothing. One of three must go:

- The failover, which is the purpose of the second site.
- Reads without the other site. With a lease, the survivor stops serving until an operator acts, and a paused machine still [breaks it](bugs/K1-paused-machine-returns-deleted.md).
- Two sites only. A witness at a third would have to take part in each read, for the same reason.

**An unfinished attach.** A volume that has not stored the attachment belongs to a cluster without a peer, and nothing can reach it once its site is down.
Refusing that detach would leave the survivor without deletes for good. The promise starts when `site attach --wait` returns.

## Depending on the other site

| Exclusion | Why it stays |
| --- | --- |
| A delete needs both | If A acknowledged it alone in a partition, B would have to refuse every read there, because it cannot know which photo |
| A listing needs both | The other site may have acknowledged an upload a moment ago. A listing without it would be wrong, and `reconcile` acts on listings |
| A site whose servers have all restarted needs the other's leader | Its disks are the same whether the other has detached and deleted meanwhile or not. It must refuse in the first run, so it does in the second |

One part of the last is not forced: 10 members of the peer's copy could vouch for one volume in place of their leader. That helps only while all local servers have restarted *and* the peer has no leader *and* its servers run.
I did not build it. It needs a confirmation for each volume in the read barrier, where each process now holds one number.
