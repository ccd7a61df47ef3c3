# K1280: nested JSON left a stack of 1 MiB on an idle connection

**Found by** the author of [the accounts of connections](../connection-memory.md) (a model), in a search for memory that they miss. **Fixed.**

**Symptom.** 9,000 connections without credentials each sent a token whose header had 9,900 nested arrays. A server grew to 765 MiB and a master to 703, against 364 for a server with flat tokens of that size.
An upload of 4,000 `[` without a content type grew a stack likewise; on real processes, that difference was within the noise.

**Cause.** The token's parser and the detection of the content type recurse on the connection's goroutine. The collector only halves an idle stack in each cycle, and no account saw it.

**Fix.** A token of over 512 bytes is parsed only if a key has signed it. A plain limit would have refused tokens with further claims. The detection runs on a goroutine of its own, whose stack ends with it. The server now reached 399 MiB and the master 288.

**Cost.** One goroutine for each upload without a content type, and a second HMAC for a long token.

**Tests.** `auth.TestLongTokenIsParsedOnlyIfItIsSigned` and `contenttype.TestNestedJSONDoesNotGrowTheStackOfTheCaller`.
