# K1440: slow form uploads were disconnected without a response

**Found by** an independent tester of [the accounts of connections](../connection-memory.md) (a model). **Fixed.**

**Symptom.** Of 1,600 HTTPS clients that each posted a form of 100 KB at 12 KB/s to a server in a cgroup of 1 GiB, 282 to 364 lost their connection, at 430 MiB. The release stored all, so the accounts had caused this.

**Cause.** Each form was charged 128 KiB for fields that its parser could have read ahead, and 64 KiB as a request. A charge that is safe but far too high is a lower limit. And an eviction closed the socket.

**Fix.** A form is charged for the bytes that it has read ahead, and a request 48 KiB. The eviction of an HTTP upload fails the read of its body, so the handler answers with 503. All 1,600 now succeed, at 475 MiB.
Refusing new requests first was rejected: stalled transfers could then make a node refuse all reads.

**Cost.** An evicted upload keeps its connection for up to 2 s, uncharged. That needs a token. The parser's reads of a form are scanned for line ends.

**Tests.** `httpapi.TestSlowFormIsChargedLittleAndGets503IfItIsEvicted`.
