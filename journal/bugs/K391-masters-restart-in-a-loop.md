# K391: Beside 14 empty servers, recovering masters restart in a loop

**Found by** an independent tester of the fix of [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. 4cc7046 has it too.

**Symptom.** Two masters are lost, and packets to them are dropped. All 14 old servers run, and so do 14 empty ones.
The recovery took over 70 s in 1 of 7 runs of 4cc7046 (182 s), and in 8 of 10 with the fix of K296.

**Cause.** After `ErrRestart`, `runMaster` built a new `Rendezvous`. The empty servers called first, so `HasNewClusterServers` held, and the master became a member.
When the old servers returned from the hanging addresses it turned false, and the master restarted.

**Fix.** The `Rendezvous` lasts as long as the process. **Cost.** None was measured.

**Test.** `master.TestSendersOutlastARestart`. The loop itself does not show in the simulation.
**Reran** the finder's script. Without the fix, 3 of 4 runs had not recovered after 100 s and 50 restarts. With it and the fixes of K390 and K393, 12 of 12 took the ID in 22 to 31 s, after one restart of each master.
