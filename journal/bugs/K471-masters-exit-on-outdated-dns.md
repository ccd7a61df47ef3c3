# K471: Masters exited, or answered for each other, under an outdated DNS record

**Found by** an independent tester (a model), on real processes. Two followers restarted on each other's IP addresses, and DNS kept the old ones for 8 s.
The three masters exited 36 times, 8 of them the untouched leader.

**Cause.** A Raft stream names the master that it is for, but `GetMasterState` accepted any master's reply. The catch-up took a reply under another address as a wrong `--peers`, and ended the process.
The other callers counted that reply: a stopped master looked like a follower, and one master could confirm a term twice.

**Fix.** `GetMasterState` treats such a reply as no answer, logs it once with both possible causes, and starts a lookup of the name. The same run then had no exit.

**Cost.** An alias in `--peers` now gives an error in the log instead of an exit, because the two causes look the same.

**Test** that fails without the fix: `consensus.TestMasterOnAReusedIPAddressDoesNotAnswerForAnother`.
