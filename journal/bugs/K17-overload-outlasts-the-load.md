# K17: an HTTP overload outlasted its load

**Found by** the project's own measurements ([admission](../admission.md)), with clients that ask the next server after 450 ms.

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
ab1e21b counted that peer's queue delay 16 times for a second after an abandoned call. That was undone: an independent tester (a model) showed that it took a peer's distance for a queue.
With 7 of 14 servers 40 ms away, 25 aborted requests per second raised the p99 of the other reads from 0.13 to 1.3 s.
Subtracting each peer's own least delay was tried and left out. With those distant servers, aborted requests still raised the p99 at their server from 129 to 172 ms,
and the slowest read from 0.2 s to 0.4 and 0.7 s, in 2 runs. The simulation still missed reads in 1 of 6 runs.

**Result.** In simulation, some read failed or was slow in 5 of 15 runs before the third fix, in 5 of 16 with it, and in 2 of 42 with the undone one too. So the full recovery stays an intermittent expected failure.

An overload of a Go client's CPU that fed itself on real processes had another cause: [K300](K300-client-backlog-sustains-itself.md).

**Cost.** An abandoned read holds its slot and its memory for up to 2 s.

## Fixed by the read planner

A window lowers its limit while callers abandon reads, and refuses a read before its caller fails over. A refusal also stops the bypass of other owners ([read-planner.md](../read-planner.md)).
That replaces the deferred cancellation. The test now also requires 90% of the peak during the overload, and passed in every run since.

## The collapse on real processes

The simulation has no CPU, so it missed a fifth cause: requests waited in run queues, clients timed out, and their new connections took all the CPU.
[http-admission.md](../http-admission.md) has the measurements and the fix. Service now returns within 1 s. Goodput at 4 times the peak is about two thirds of the peak, which misses the target of 90%.
