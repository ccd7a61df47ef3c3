# K1063: unread range downloads exceeded the memory limit

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** 2,800 stalled requests for a photo of 100 KB with `Range: bytes=0-` took a server or a gateway to 1,029 MiB.

**Cause.** Each held a copy buffer of 512 KiB and a TLS batch of 128 KiB, and only the photo was charged.

**Fix.** One range is sent from the photo itself. Several ranges use a buffer of 32 KiB. That and the TLS batch, which is now no larger than its write, are charged to [the account of each connection](../connection-memory.md). 4,000 such requests reached 620 MiB.

**Cost.** A response with several ranges needs more writes. One range saves a copy.

**Tests.** `httpapi.TestRangeIsSentFromThePhotoWithoutACopy`, and `transport.TestConnectionIsChargedForWhatItHoldsUntilItEnds` and `TestShortMemoryEvictsTheLargestHoldersAndNoOtherCaller`.
