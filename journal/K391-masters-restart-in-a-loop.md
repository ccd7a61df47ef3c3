# K391: Beside 14 empty servers, recovering masters restart in a loop (open)

**Found by** an independent tester of the attempt at [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. It is older than that attempt.

**Symptom.** Two masters are lost, and packets to them are dropped. All 14 old servers run, and so do 14 empty ones.
The recovery took over 70 s in 1 of 7 runs (182 s), and in 8 of 10 with that attempt. Stopping the empty servers ended the loop in 23 s (one run).

**Cause.** After `ErrRestart`, `runMaster` builds a new `Rendezvous`. The empty servers call first, so `HasNewClusterServers` holds, and the master becomes a member.
When the old servers return from the hanging addresses it turns false, and the master restarts.

**State.** The attempt is undone, so one accepted heartbeat ends the loop again. A `Rendezvous` that outlasts `ErrRestart` was not tried, for lack of time.

**Test.** None. The steps of `masters-empty-servers-before-one-old-server` with all old servers running recovered in 3 of 3 simulated runs.
