# K29: Logs stayed for good after the only holder of a tombstone was lost

**Found by.** The project's own checks.

**Symptom.** The holder of an unacknowledged tombstone checked the logs and was then lost. The other replicas refused to drop theirs, and compactions and moves waited until the leader restarted.

**Cause.** A check that had passed was never repeated.

**Fix.** If a log remains 5 minutes after the check that released it, the planner forgets its results, as a new leader does. The next check finds the needle, and an encode indexes it. Other work no longer [waits for the drop](K73-undroppable-file-stops-maintenance.md).

The encodes themselves [no longer apply](K255-encoder-applies-an-unreplicated-tombstone.md) such a tombstone. A check still does, because it changes nothing, so this fix remains needed.

**Cost.** A log that cannot be removed is checked every 5 minutes.

**Tests.** `lifecycle.TestLogThatStaysAfterItsCheckIsCheckedAndEncodedAgain`. The case was not run on processes.
