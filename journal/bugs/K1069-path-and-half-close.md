# K1069: a stored photo gave 404 under another prefix, and a half-closed request 503

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** Behind a proxy that strips `/v1/photos`, `GET /ID` and `DELETE /ID` gave 404, which callers take for proof of absence. A client that shut down its sending direction after a complete request, as `nc -N` does, got 503 for each one.

**Cause.** Only paths with `/photo` or `/delete` got 400. And `net/http` cancels a request at the end of the client's stream.

**Fix.** An unknown path, or its query, with 32 characters of the ID alphabet gets 400.

Ignoring the end of the stream would make an overloaded node serve every abandoned read. Both kinds of client send the same FIN, but only a closed socket answers data with a reset.
So if a request still runs 100 ms after its arrival, the node sends the `H` that starts every response, and cancels the request only after a reset.
The first version sent it at once, and a client that reads the status line with one `recv` then got only that byte.
The second always sent it from a timer. In a fourfold overload of one core, that served 483 to 832 reads/s against 785 to 864 before the fix, in 4 alternating pairs.
The timer's goroutine probably delayed the shedding. Without it for requests of over 100 ms, 6 pairs gave 754 to 950 against 728 to 1,034.

**Cost.** An abandoned request is canceled one round trip later. A connection that its client has half-closed, and that has waited over 100 ms for its accept, is still dropped as abandoned: that rule lets a node leave an overload.

**Tests.** `httpapi.TestStoredPhotoGetsNo404UnderAnotherPrefix` and `transport.TestHalfClosedRequestsAreAnsweredAndAbandonedOnesAreCanceled`.
