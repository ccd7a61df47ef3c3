# K1062: HTTP headers of many fields exhausted the memory of any node

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** About 2,000 connections, each with an unfinished header of 5,400 empty fields, took a node past 1 GiB in 2 to 4 s, also under `--require-read-token`.

**Cause.** `net/http` builds its map before any handler runs, at about 100 bytes per field, and only the bytes of a header were bounded.

**Fix.** The connection charges each read of a header to [the account of each connection](../connection-memory.md). That alone kept a server at 916 MiB, but a sustained flood then saturated a core and failed reads.
So a header of over 256 lines gets 431 before its next read, and the script reaches 340 MiB. The S3 gateway had the same fault, and now runs on the same server code, without RPC.

**Cost.** A header of 257 or more lines is refused. The S3 gateway no longer logs failed TLS handshakes.

**Tests.** `transport.TestConnectionIsChargedForWhatItHoldsUntilItEnds` and `TestShortMemoryEvictsTheLargestHoldersAndNoOtherCaller`, `TestHeaderWithTooManyLinesIsRefusedBeforeItEnds` and `TestHTTPServerChargesHeadersAndKeepsPathsAndTLS12`.
