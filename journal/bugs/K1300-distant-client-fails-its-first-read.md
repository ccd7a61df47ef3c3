# K1300: a new client fails its first read at a round trip of 250 ms

**Open.** **Found by** an independent tester of the core (a model), on real processes with TLS. 11 to 20 of 20 first reads of a healthy cluster failed after 2 s, and none at 200 ms.

**Cause.** A first lookup needs 4 round trips, and `bootstrapTimeout` is 1 s whatever the progress. A read outlasts its deadline only for its first search.

**Test.** `saturation.TestFirstReadOfADistantReaderSucceeds` is an expected failure.
