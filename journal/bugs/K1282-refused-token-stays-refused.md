# K1282: a connection stayed unauthorized after its server had received the key

**Found by** an independent tester of the API (a model), as a lead. **Fixed.**

**Symptom.** With the operator's own certificates, a client presented a token of a new key before a server had that key. The server kept refusing its calls on that connection after the key had arrived. This was shown in a test of the transport, not on real processes.

**Cause.** A connection kept the result of its one `PresentToken`. With derived certificates, the handshake fails first, so no such connection exists.

**Fix.** A connection keeps a refused token of up to 512 bytes, and verifies it again before it refuses a call.

**Cost.** One verification for each refused call.

**Tests.** `transport.TestOpenConnectionGainsItsScopeOnceTheServerHasTheKeyOfItsToken`.
