# K1302: a copy that started 80 ms away displaced its running original

**Found by** an independent tester of the core (a model), on real processes with TLS.

Copies of the 3 replicas of a volume started in another region, as in a restore drill. All 3 superseded their originals, and 25 to 33 of 200 acknowledged photos read as not found under HEALTHY. At 60 ms, each copy refused to start.

**Cause.** The start asks its previous address whether the server still runs there, and took a timeout of 250 ms for "no". A first call needs 4 round trips. A lost SYN or a busy original had the same effect.

**Fix.** The check first measures a TCP handshake, for up to 250 ms and with a second SYN. The process then gets 250 ms and 8 of those round trips. The tester's copies now all refuse to start.

| Option | Verdict |
| --- | --- |
| A timeout of 2.5 s | The first fix. It failed reads after ordinary address changes ([K1370](K1370-address-change-exceeds-two-seconds.md)) |
| 750 ms for the handshake | The second fix. A new reader 100 ms away then took 2.2 s ([K1432](K1432-address-change-at-100-ms.md)) |
| Wait long only if the host name or the paths have changed | A clone of a whole machine keeps both, and that is the usual drill |
| Skip the check after a clean stop | The original of a cold copy starts again |
| Wait for seconds after any TCP handshake | Two servers that have swapped their addresses both listen, and would wait for each other |

**Cost.** One more TCP handshake.
An original that answers nothing for 250 ms beyond those round trips still counts as unresponsive, as does one over 250 ms away. Asking its peers whether they still hear it would close that, and is not built.

**Test.** `gossip.TestCopyWaitsOnlyForAnOriginalThatAnswers`.
