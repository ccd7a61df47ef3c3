# K986: after a stall, one HTTP client's short timeouts make a node refuse other reads

**Found by** an independent tester (a model). **Open.** It is the limit that [K890](K890-https-burst-is-refused.md) names, and the HTTP form of [K98](K98-one-timeout-starts-shedding.md).

**Symptom.** A server carries 1,500 HTTPS reads/s, about 70% of its peak, and is paused 3 times for 0.4 s. The ordinary client has a timeout of 2 s.

| Other client, with a timeout of 150 ms | 503s of the ordinary client |
| --- | --- |
| None | 0 of 15,000 |
| 10 reads/s | 0 and 962 of 13,500 |
| 200 of the 1,500 reads/s | 1,138 of 13,000 |
| 10 reads/s, with `e81ab1c` | 1,770 and 480 of 13,500 |

Without pauses, at about a third of that load, 800 reads/s with timeouts of 3 to 150 ms caused no 503.

**Cause.** The backlog of a stall drains slowly at a high load, so reads keep arriving in a queue of over 100 ms. `recordAbandonment` then takes one timeout for an overload.
A stall of under 1 s does not count as an interruption ([K950](K950-outage-starts-the-shedding.md)).

**Options.** None was tried. A trigger of several timeouts [let a real overload collapse](../http-admission.md#shedding-without-a-prediction).

**Test.** `admission.TestShortTimeoutsAfterAStallRefuseNoOtherRead` is the expected failure. The model refuses 114 reads, and 182 with `e81ab1c`.
