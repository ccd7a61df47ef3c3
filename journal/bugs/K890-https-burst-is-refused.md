# K890: a burst of HTTPS reads on an idle node got 503s

**Found by** an independent tester (a model), on real processes. **Partly fixed.** No release had it.

**Symptom.** 2,000 concurrent `GET` requests on new TLS connections to one server of an idle cluster on 4 cores: 1,439 got 503 with photos of 20 KB, and 1,923 with 300 KB.
f728bdf served all of them, in 1.2 and 1.6 s. Without TLS, or on open connections, none was refused.

**Cause.** [The admission](../http-admission.md) tells an overload from a burst by a queue that still grows after 200 ms. Handshakes release the requests of one burst over about a second, so the queue grew for that long.

**Fix.** A connection counts as an open read from its accept until its first request. That sum is highest at the start of a burst, and keeps growing in an overload.
Bursts of 2,000 and 4,000 connections then took 1.2 to 2.0 s, and 9 of 10 had no 503 through a server or the gateway.

**Still open.** The tenth was the first burst of a new gateway, and 1,635 of its 2,000 reads got 503. It was not traced. Connections that the client has yet to dial are not counted.

**Cost.** In one pair of noisy runs of `http-overload-4x.json`, goodput was 61% of the peak before and 54% after, and both recovered in 0.25 s. With only 2 cores for the driver, both builds collapsed in 3 of 3 runs.

**Limit.** Many connections that send nothing raise the growth that counts as an overload. The clients' timeouts remain as the second trigger.

**Tests.** `admission.TestSaturationThatEndsByItselfRefusesNoRead`, whose model refused 926 of 1,428 reads without the fix, and `transport.TestConnectionIsOpeningUntilItsFirstRequestOrItsClose`.
