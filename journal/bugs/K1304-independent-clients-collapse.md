# K1304: thousands of independent TLS clients collapse a cluster that is a third busy

**Open.** **Found by** an independent tester of the core (a model), on real processes.

4,200 new Go clients on 5 cores read 400 photos/s in all from 16 servers on 3 others. In 4 of 4 runs, 80 to 95% of the reads then failed for 30 s or more, twice after a pause of 4 servers and twice without an injected fault.
The same reads from 60 clients, or without TLS, failed none.

**Cause**, by reading and by the counts of connections. `planProbes` answers one late read with probes of all members, outside the budget. For a client without connections those are 14 handshakes, which make the other clients' reads late.

**Test.** `saturation.TestLateReadOfANewReaderDialsFewMembers` is an expected failure.
