# K1401: a short pause of the leader marks servers as down that are finding a proxy

**Found by** the full test suite. `faults.TestPartitionedLeaderMakesNoServerUnusable` once saw 2 servers of the cut rack as down for 1 s, and then passed 48 repeats.

**Wrong guess:** that a peer of the cut rack had offered itself as a proxy. It stops that 1.5 s after its last response, and no search starts before 1.6 s.

**Cause.** A server that is cut from the leader is silent for up to 2.6 s of the permitted 3: a heartbeat interval, 1.5 s to give up the call, and 0.1 s until the search. The leader discounted its own pauses only if they exceeded 1 s.
A shorter one used up the margin. It also aged the peers' probes that keep a silent server live, which no pause had ever extended.
Pausing the test's process for 0.8 s, about once in 1.6 s, gave the same symptom in 2 of 6 runs. One of them also moved a slot.

**Fix.** A gap of up to 1 s between the leader's ticks counts as at most 250 ms, for the heartbeats and the probes. The paused test then passed 9 of 9 runs.

**Cost.** A leader whose ticks all take 0.5 s finds a failed server after 6 s instead of 3.

**Test.** `registry.TestShortPauseOfTheLeaderLeavesTimeForAProxy`. Four tests of that package ticked every 0.5 or 1 s, which now counts as a pause. They tick every 100 ms, as the leader does, and keep their limits.
