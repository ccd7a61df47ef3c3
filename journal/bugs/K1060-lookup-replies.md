# K1060: unread lookup replies exhausted the memory of a server or a master

**Found by** an independent review (a model). **Fixed.**

**Symptom.** A caller without a token named one volume 3,270 times in a lookup of 16 KB, and did not read the reply of 642 KB. With about 1,200 connections, a server grew to 1,072 MiB in 6 s.

**Cause.** Only the body of a reply was charged, never its encoded message, and the list of volumes had no limit.

**Fix.** A reply is encoded before it waits for the connection, and charged to [the account of each connection](../connection-memory.md). A lookup names at most 2,048 volumes, which is the batch size of all released clients, and gets each once.
`ReadRequest.KnownSources`, the other list without a limit, has at most 256 entries. With 3,000 connections, a server now reached 123 MiB and a master 114.

**Cost.** None that a benchmark shows.

**Tests.** `transport.TestConnectionIsChargedForWhatItHoldsUntilItEnds` and `TestShortMemoryEvictsTheLargestHoldersAndNoOtherCaller`, and `protocol.TestListsOfRequestsAreBoundedAndSelectEachVolumeOnce`.
