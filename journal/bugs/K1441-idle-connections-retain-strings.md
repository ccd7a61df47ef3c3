# K1441: an idle connection kept its request line and its TLS server name, uncharged

**Found by** an independent tester of [the accounts of connections](../connection-memory.md) (a model). **Fixed.**

**Symptom.** 7,700 idle connections, each after one request with a target of 28 KB, got a server killed in a cgroup of 400 MiB. With server names of 33 KB too, a server with the default budget reached 1,066 MiB.

**Cause.** `net/http` keeps the last method, which is a substring of the request line. `crypto/tls` keeps the server name. Their charges ended with the request and the handshake.

**Fix.** The request line stays charged until the next one, and the bytes of a handshake beyond 4 KiB until the connection ends. A limit on the server name would have missed the other strings of a ClientHello.
The two scripts now reach 312 and 889 MiB.

**Cost.** None for usual requests.

**Tests.** `transport.TestIdleConnectionStaysChargedForTheStringsThatItKeeps`.
