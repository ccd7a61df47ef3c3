# K1071: anonymous callers could block syncs, retain map encodings and slow the dials of Go clients

**Found by** an independent review (a model) and an independent tester of the API (a model), by reading the code. **Fixed.**

**Symptom.** None was observed on real processes.

**Cause.** Four separate ones.

1. The limit of multiplexed calls went by the method's scope. Anonymous probes could fill it, and a node's `ReadRange` then blocked `Sync` on its connection.
2. `maptransfer.Sender` kept one encoding for each cursor that a caller chose. Clients also shared its mutex and its 8 snapshot transfers with the nodes.
3. Idle TLS connections were outside the memory limit.
4. Only key holders sent the ALPN name that exempts a dial from the pacing of handshakes.

**Fix.** The limit goes by the caller, exempts nodes, and leaves each connection 16 calls. A sender keeps 8 MiB of encodings beside the snapshot and the newest one; clients have their own 8 transfers, and take turns for the mutex.
Idle connections are charged to [the account of each connection](../connection-memory.md). Every RPC client sends the ALPN name.

**Cost.** A node keeps about 32,000 idle Go clients unless it has `--extra-connection-memory`. During an HTTP overload, the handshakes of Go clients are not paced.

**Tests.** `transport.TestAnonymousCallsDoNotSerializeThoseOfOtherConnections`, `TestPhotoBuffersTakeBackWhatIdleConnectionsHaveBorrowed` and `TestOnlyAnRPCClientNamesItselfInTheBufferedPartOfItsClientHello`;
`maptransfer.TestCallersThatChooseTheirCursorsRetainBoundedEncodings` and `TestClientsCannotOccupyTheSnapshotTransfersOfNodes`.
