# K1064: the part headers of forms exhausted the memory of a server

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** With an `upload` token, 83 stalled forms whose part header had 9 MB took a server past 1 GiB.

**Cause.** `multipart.Reader.NextPart` buffers up to 10 MB of header, outside the reservation of the upload.

**Fix.** What the parser reads during `NextPart` is charged to [the account of each connection](../connection-memory.md), and has the limits of a request's header. The rest of the previous part is skipped first, so a large field stays valid.
The body of a batch delete, whose decoding had the same fault on a smaller scale, is charged too. 200 such forms reached 97 MiB.

**Cost.** A part header, with any preamble, of over 32 KiB or 256 lines gets 400.

**Tests.** `httpapi.TestStalledBodyIsChargedForWhatItsParserHolds` and `TestLargePartHeaderIsRefusedAndALargeFieldIsNot`.
