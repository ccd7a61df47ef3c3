# K95: A listing reported a refused token as unavailable

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A client that had been used retried for 10 s, and then returned `ErrUnavailable`.

**Cause.** The refusal was returned only if the client knew no server.

**Fix.** It is returned whenever no node has answered.

**Test.** `bulk.TestListOfAUsedClientReportsARefusedToken` fails without the fix. The tester's script passes.
