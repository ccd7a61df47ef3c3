# K108: The connection limit evicted the nodes' own connections

**Found by** an independent tester of the clients and the operator's tools (a model).

**Symptom.** With `ulimit -n 1024` and 520 stalled uploads on each server, 30% of the reads failed, and `status` said UNREADABLE.

**Cause.** A connection in its handshake, and a node's pooled one between calls, ranked as idle, below every stalled request.

**Fix.** For 2 s after its accept, or after a node's call, a connection is evicted only if the sample has no other. Protecting all connections of nodes would let their surplus ones lock clients out.

**Test.** `transport.TestConnectionLimitEvictsStalledRequestsBeforeNodesAndHandshakes` fails without the fix. The tester's script had no failed request.
