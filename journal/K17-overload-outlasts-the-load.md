# K17: an HTTP overload outlasted its load (reduced, open)

**Found by** the project's own measurements ([admission](admission.md)), with clients that ask the next server after 450 ms.

**Test.** `saturation.TestHTTPOverloadWithFailoverEndsWithTheLoad` offers 4 times the peak, and then half of it. From 3 s later on, no read may fail or be slow. At first, none succeeded.

**First cause.** A client that left freed its read's slot, but not the bytes that other servers had queued. So admission no longer bounded the work,
and every read was abandoned. An admitted HTTP read now keeps its slot until it ends, for up to 2 s. Keeping the slots of stalled volumes instead did not help.

**Second cause.** A read of a saturated owner was repeated through all 14 servers.
Their congestion windows served the oldest calls, which were about to be abandoned, and abandoned reads started reconstructions.
Such a read now sends nothing more, and its peer's window serves the newest call first for a second.

**Third cause.** A call that was abandoned while it waited for a window ended with an error without a class. The transport took that for a failure of the peer, and marked it as silent.
Its other reads then became reconstructions, at ten times the cost. The error now has a class (`transport.TestCallThatIsAbandonedInTheCongestionWindowDoesNotMarkThePeer`).
The earlier suspect, the hedge without a budget, was wrong: a relapse had no hedges.

**Fourth cause.** The windows of 14 servers together allowed a queue at a slow owner in which its larger photos took over 450 ms, so their repetitions kept it saturated.
For a second after an abandoned call, the window now counts that peer's queue delay 16 times (`peertable.TestAbandonmentShrinksTheWindowOfABusyPeerButNotOfADistantOne`).

**Result.** Some read failed or was slow in 5 of 15 runs before the last two fixes, in 5 of 16 with only the third, and in 2 of 42 with both, where 6 and 59 of about 1,400 reads failed.
So the full recovery stays an intermittent expected failure. Those two runs were not traced. The suspect is the largest photos of a slow owner: with one call from each of
14 servers they still take over 450 ms, and a client repeats them for up to 6 s.
All of this was measured in simulation. The share of the peak that is answered during an overload of the CPUs was not addressed.

**Cost.** An abandoned read holds its slot and its memory for up to 2 s. For a second after it, a server sends fewer reads at a time to a peer that replies later than its fastest one:
about 6 if the difference is 10 ms, and 1 from 60 ms on.
