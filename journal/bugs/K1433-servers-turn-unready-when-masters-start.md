# K1433: all servers turned unready for 0.2 s when the masters started after them

**Found by** an independent tester of the fix of [K1044](K1044-unusable-server-is-ready.md) (a model), which caused it. 16 of 16 gave 503 in one poll.

**Cause.** A server that was ready without a leader lacked the leader's probe as soon as one answered.

**Fix.** A server that has answered as ready stays so for 15 s while it awaits that probe: a rolling restart has moved on by then in any case.
The first attempt gave that time only after 3.5 s without a leader, and the tester's masters started sooner.

**Cost.** None.

**Test.** `TestServerIsUsableOnlyWithConnectionsAndWithoutAFault`, in the case "masters start later".
