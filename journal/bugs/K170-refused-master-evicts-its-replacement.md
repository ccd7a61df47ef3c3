# K170: A refused master evicts its replacement after a power loss

**Found by** an independent tester of the core (a model).

**Symptom.** A replaced master returned empty with its old flags, and was refused. After a restart of all masters in which its replacement was 8 s late,
the leader removed the replacement and added the old master. No state was lost.

**Cause.** The refusal was only in memory, so the master asked again. Beside a stopped master, that request is the procedure for a replacement.

**Fix.** The master stores the `--peers` that were refused, and does not ask with them again. `HasSeenSuccessor` cannot serve for this, because a new master whose join is slow sets it too.
An empty master whose first request arrives while the omitted master is down still replaces it: that is the documented procedure.

**Cost.** One optional key in `raft.db`. A new master that was started before the old one stopped needs an emptied directory as well as a restart. The refusal says so.

**Tests.** The scenario `masters-refused-restarts-first` fails without the fix. `refused_master_evicts_after_power_loss.py` passes.
The last step of `masters-one-replaced-returns` required this very eviction. It now empties the directory first, as the manual says.
