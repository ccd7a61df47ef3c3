# K892: a listing failed with a leader's outdated answer

**Found by** the history checker, after a restart of all nodes on new addresses. Fixed.

**Symptom.** `list` failed with "the leader is still collecting the reports of the servers", although the leader had been ready for seconds.

**Cause.** An attempt asks the masters, and without a proof then the servers. Each set of dead addresses costs 3 s, so the retry window of 10 s could end with an answer of the masters that was 3 to 6 s old.
A new leader needs 4 s if it waits for wiped servers that nobody has drained.

**Fix.** The last attempt asks the masters once more.

**Not bugs.** The other failed listings of those runs overlapped an outage of the masters, or preceded the `confirm-servers` that a recovery requires.

**Test.** `router.TestSilentServersDoNotShortenTheWaitOfAListingForTheLeader`.
