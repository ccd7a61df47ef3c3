# K970: gossip's traffic at a start grew with the square of the cluster

**Symptom.** The start of 1,000 processes on one machine took 170 s. [K971](K971-pool-created-at-once.md) is the other cause, and has the method and the figures.

**Cause.** An exchange between two servers whose digests differ transfers up to three whole address books. At a start every entry changes twice, at the registration and at
the first catch-up, so almost all digests differ. Each new entry also restarts the fast rounds, with 30 exchanges a second per server whatever the size of the book.
The map stream was delivering the same entries. Release f728bdf has the same rounds.

The claims of [boots](../boot-claims.md) added writes: each claim that had waited for the peers file rewrote it if any entry had changed, even if the write before had stored that claim.

| Option | Result |
| --- | --- |
| **No random exchange while both the address book and the map's cursor have changed within 2 s** | Chosen. Announcements of a new address and the exchanges with masters are exempt |
| **At most 1,000 entries a second in random exchanges, after a burst of 3,000** | Chosen, for a start that has no leader. 1,000 servers make one exchange a second each, where they made 2 to 30 |
| **A claim checks the stored file again once it is its turn** | Chosen. The writes did not fall measurably in memory, where few claims wait |
| Periodic writes of the peers file at most every 5 ms per entry | Built and removed. It widens the time in which a restarted member counts as an old disk from 0.5 s to 5 s |
| Digests of parts of the book | Not built: a protocol change, and at a start most parts differ |

The first three were measured together: exchanges with a whole book fell from 31,589 to 12,131 at 500 servers.

**Not changed.** A server on a new address announces itself to all, and each reply may hold a whole book. That is cubic if all servers move at once, and was not measured.

**Tests.** `TestExchangedEntriesDoNotGrowWithTheCluster`, `TestExchangesPauseOnlyWhileTheMapStreamChangesTheAddressBook` and `TestClaimThatAnEarlierWriteHasStoredCausesNoWrite` fail without the changes.
