# A CA derived from the cluster key

## The problem

A cluster with a key and no certificates ran in clear text, and its clients authenticated no server. A test that listened on the
address of a killed server received the client's admin token (`TestSafetyClientSendsNoTokenToAnUnauthenticatedListener`).
TLS existed, but needed a CA and a certificate for each machine, so it was off by default.

## The choice

HKDF turns each cluster key into a P-256 CA, and a token carries that CA's fingerprint. Whoever holds a key or a token can then
authenticate a node with nothing else. The options below were compared by reasoning; none was timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which CA does a node with two keys present? | The caller selects one in the TLS server name. Others get the signing key's, and an export holds all | Cross-signing the CAs, which needs no selection. During step 1 of a rotation it would publish "the new CA trusts the old one", and a leaked old key would stay valid after its revocation |
| How long is a leaf valid? | From 1970, without expiry | Short lifetimes. They let one wrong clock fail handshakes, and protect nothing, because a process with a leaf's key also has the cluster key |
| Which names does a leaf hold? | Those that the caller dialed, on demand, in a bounded cache | A list in a flag, which is the chore that this removes |
| Which curve? | P-256, with the deterministic signature of RFC 6979 | Ed25519 needs no such care, but browsers refuse it, and they open the dashboard |
| What does the fingerprint cover? | The CA's public key | The whole certificate, whose encoding may change with Go |
| How does a calling node authenticate? | The existing proof, bound to the TLS connection | Mutual TLS. Clear text and operators' certificates would still need the proof, so it would add a second mechanism |
| TLS on loopback? | Yes with a key or a token | Authenticating and then continuing in clear text, which keeps sendfile. A listener could relay the handshake and take over the connection |

With TLS the channel binding replaces the proof's nonces, so a dial between nodes takes as many round trips as it did without TLS.
Sessions are cached by address, because all nodes share a server name but not their ticket keys.

The server used to answer a proof with its own signing key, so a connection could depend on two keys and outlive the revocation of one.
It now answers with the caller's key. Pools and Raft streams check that one key.

## What it costs

A cluster with a key loses sendfile by default; [security.md](../docs/security.md#tls) has the earlier measurement of TLS. `--insecure-cleartext` restores it.
Not measured: the cost of a handshake with and without resumption, and that of Go's default post-quantum key exchange, which is kept.

A client with a revoked or foreign token used to read anonymously. It now fails, because it cannot authenticate any node.
The leader client had returned the first refusal of a token, so another cluster on one endpoint failed a command. It now finishes its pass first.
