# K584: `check-stop` is UNSAFE because only cut witnesses probed a server

**Found by** `wholecluster.TestScenarios/check-stop-with-cut-links`, which failed once in CI. Fixed. It erred on the safe side.

**Cause.** `check-stop` counts a server as stopped unless a peer connects to it within 4 s. Each probe went to the next server that sent a heartbeat. A probe over a cut link hangs and casts no vote,
so one witness could get it again, and heartbeats with similar phases allow only about three attempts.

| Attempt | Failed runs |
| --- | --- |
| Discount the votes of cut witnesses. A wrong guess: they had cast none | 10 of at most 700 |
| Give no witness a second probe of one server during the check | 1 of about 740 |
| Also give the first probe to 5 witnesses without a delay | 0 of 980 |

The cost is up to 4 more connections per server and check. A longer wait was rejected, because it would delay every check beside a dead server.

**Test.** `registry.TestRequiredProbeGoesToMoreWitnessesThanCanBeCutFromAMember`.
