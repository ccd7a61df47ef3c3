# K503: a start that hung, or failed on a new address, did not block a retirement

**Found as** a lead of [K317](K317-retire-beside-a-read-only-server.md), and reproduced in the whole-cluster simulation. The server counted as down, so `retire` erased the shards that its own would have completed.

**Fix.** A start reports every 5 s while it opens its directories. The leader also keeps the latest report whose address it may not know, because a read-only disk does not even yield the server's ID.
That report is only in its memory: the next one follows within 5 s.

**No fix exists** for a server that reaches no leader. The leader then receives what it would from a stopped server, whose files `retire` exists to give up.

**Tests.** The scenarios `retire-beside-a-hung-start` and `retire-beside-a-failed-start-on-a-new-address` fail without the fix.
