# K17: an HTTP overload outlasted its load

**Found by** the project's own measurements ([admission](admission.md)), with clients that ask the next server after 450 ms.

**Test.** `saturation.TestHTTPOverloadWithFailoverEndsWithTheLoad` offers 4 times the peak, and then half of it. Before the fix, no read at all succeeded from 3 to 5 s after the load fell.

**First cause.** A client that left freed its read's slot, but not the bytes that other servers had queued. So admission no longer bounded the work,
and every read was abandoned. An admitted HTTP read now keeps its slot until it ends, for up to 2 s. Keeping the slots of stalled volumes instead did not help.

**Second cause.** With that alone, most runs relapsed, and failed a quarter or more of the reads. A read of a saturated owner was repeated through all 14 servers.
Their congestion windows served the oldest calls, which were about to be abandoned, and abandoned reads started reconstructions.
Such a read now sends nothing more, and a window that it has left serves the newest call first for a second.
Refunding only quick hedges did not help, nor did ignoring spare capacity.

**Result.** In 4 runs, 98% or more of the reads succeeded from 1 s after the load fell, and all after at most 5 s.
The share of the peak that is answered during an overload of the CPUs was not addressed.

**Cost.** An abandoned read holds its slot and its memory for up to 2 s.
