# K49: A wrong digest in the trailer was accepted from a named origin

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With `--cors-origins`, such an upload got 201.

**Cause.** `AllowOrigins` cloned the request before its body was read, and net/http stores the trailer in the original.

**Fix.** It edits the original. No other handler copies a request.

**Test.** `httpapi.TestTrailerOfANamedOriginReachesTheHandler` fails without the fix. The tester's script passes.
