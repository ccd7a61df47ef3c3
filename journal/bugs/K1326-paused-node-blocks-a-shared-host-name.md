# K1326: one paused server blocked a new client whose endpoint named all servers

**Found by** an independent tester of the clients (a model). With the endpoints of the Kubernetes manifest, no master and the name's first server paused, 12 of 12 reads failed while 15 of 16 servers answered.

**Cause.** A dial ended at the first IP address that accepted the connection, which the kernel of a paused process still does. The next dial started at the same address.

**Fix.** For a name with several addresses, a dial ends only at a node's reply: the TLS handshake, or else a probe. The next address is tried too after 200 ms.
An address that is overtaken goes last, and its pooled connections are discarded, because a multiplexed one would hang while the probes succeed elsewhere.

Turning the name into one endpoint for each address was rejected, because an operator's certificate names the host. So was a rotation at each dial: the first call would still hang, and half of the dials of a host with broken IPv6.

**Cost.** 200 ms for each silent address, once, and one round trip for each dial of such a name in clear text. A dial of one address is unchanged.

**Test.** `transport.TestCallToASharedHostNamePassesAPausedNode`.
