# K1303: a large upload never succeeded between servers with slow links

**Found by** an independent tester of the core (a model).

**Symptom.** With links of 100 Mbit/s, an upload of 50 MB failed after 79 s and 7 volumes, although each transfer advanced.

**Cause.** The replication, and the primary's whole upload, had a fixed deadline that assumed 10 MB/s to each secondary.

**Fix.** Both timeouts keep their length, which a disk needs, and restart with each 512 KiB that a socket takes. So does that of a log's recovery from a peer, with each byte.
The upload takes 12.8 s, where the links allow 12. One of 20 MB at 20 Mbit/s takes 25.6 s, against 24.

**Cost.** A photo above 512 KiB is written in parts: 50 MB at 1 Gbit/s took 1.47 s, and 1.5 s before. Its secondary no longer learns the primary's timeout. A smaller photo is sent as before.

**Tests.** `replica.TestUploadOutlastsItsTimeoutsWhileItIsReplicated`.
