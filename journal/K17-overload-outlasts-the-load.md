# K17: an HTTP overload outlasted its load

**Found by** the project's own measurements ([admission](admission.md)), with clients that ask the next server after 450 ms.

**Test.** `saturation.TestHTTPOverloadWithFailoverEndsWithTheLoad` offers 4 times the peak, and then half of it. Before the fix, no read at all succeeded from 3 to 5 s after the load fell.

**First cause.** A client that left freed its read's slot, but not the bytes that other servers had queued. So admission no longer bounded the work,
and every read was abandoned. An admitted HTTP read now keeps its slot until it ends, for up to 2 s. Keeping the slots of stalled volumes instead did not help.

**Second cause (open).** A hedge that wins is refunded to the budget. In a busy cluster, reconstructions at 10 times the bytes then make more reads late.
