# K1302: a copy that started 80 ms away displaced its running original

**Found by** an independent tester of the core (a model), on real processes with TLS.

Copies of the 3 replicas of a volume started in another region, as in a restore drill. All 3 superseded their originals, and 25 to 33 of 200 acknowledged photos read as not found under HEALTHY. At 60 ms, each copy refused to start.

**Cause.** The start asks its previous address whether the server still runs there, and took a timeout of 250 ms for "no". A first call needs 4 round trips. A lost SYN or a busy original had the same effect.

**Fix.** The check waits for 2.5 s. The tester's copies now all refuse to start.

| Option | Verdict |
| --- | --- |
| Wait long only if the host name or the paths have changed | A clone of a whole machine keeps both, and that is the usual drill |
| Skip the check after a clean stop | The original of a cold copy starts again |
| Wait long only after the TCP handshake | Misses a lost SYN |

**Cost.** A start on a new address takes 2.25 s longer if the previous address drops packets, or belongs to a server that is starting too. A refused connection costs nothing.

**Test.** `gossip.TestCanceledDuplicateCheckFailsTheStart`, with an original that answers after 1 s.
