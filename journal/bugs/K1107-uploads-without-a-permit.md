# K1107: uploads failed with "no upload permit" beside a reachable leader

**Open.** **Seen twice by** independent testers (models): 26 uploads after up to 10 s, beside faults of the leader and of 4 servers, and 127 just after 300 servers had started.

**Cause.** Unknown. A new leader issues no permit until it has settled, and a restarted replica has none until then. An upload retries for about 8 s.

**Test.** None, because no case reproduces it.
