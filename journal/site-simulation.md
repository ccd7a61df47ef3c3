# Two sites in the whole-cluster simulation

## Problem

The simulation had one site, and judged only reads. Most bugs of two sites were false claims, or needed a recovery command between a detach and an attach.

## Design

`wholecluster.TestSites` starts two clusters of 19 nodes on one simulated network, and writes to both. A seed takes 6 steps: failovers, attaches, restarts, seals, recoveries of the masters,
and losses of shards or servers at the first site, each followed by a random remedy. A command runs beside a restart of the masters or a server, or a partition. The operator states nothing false.

| After each step | It must hold that |
| --- | --- |
| Every photo is read at both sites | No answer is wrong. Only `--accept-lost-deletes` excuses a deleted photo |
| The status has a covered time | The site returns by itself each earlier photo that the other returns |
| A listing has succeeded | It has each photo that a read returns, and no deleted one |
| A named restore has succeeded | The volume has each earlier photo that the peer returns |

At the end, the commands of the manual must complete the attach within 8 simulated minutes.

The oracle compares the sites with each other, and has no model of what a loss destroys. So it needs no excuse for a fault beyond the tolerance, and cannot notice a photo that both sites have lost.

## Results

A seed costs about 40 s of one core, so only 48 were run, and CI runs one.

| Seeds 0 to 47, before the last changes | Count |
| --- | --- |
| Passed | 45 |
| The attach never finished: [K1224](bugs/K1224-attach-waits-for-lost-servers.md). One of them passes since | 2 |
| Stopped by the limit of 3 minutes of real time, while its restores advanced | 1 |

An earlier run found [K1221](bugs/K1221-cached-retirement.md). With the cause of [K1012](bugs/K1012-lost-mirror-counts-as-mirrored.md) planted again, a run of 3 seeds reported false claims.

**Wrong guess:** that an operator who restores, acknowledges and retires can always finish. Several runs waited for ever until mine also drained the lost servers, and acknowledged first.

**Not simulated:** rollbacks, backups, losses at both sites, slow links, and the waits of the command line. The case ignores goroutines that outlive it, because Raft never answers a check that is queued at its shutdown.
