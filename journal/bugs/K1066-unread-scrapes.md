# K1066: 16 unread scrapes disabled a node's metrics

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** A caller without a token pipelined `GET /metrics` on 16 connections and read nothing. All other scrapes got 503, on the leader too.

**Cause.** `promhttp` held one of 16 slots while it wrote to the client.

**Fix.** One collection runs at a time, and all scrapes that arrived before its start share its text. Each is sent from memory, charged to [the account of each connection](../connection-memory.md), and none is refused.
More slots would only have needed more connections. A cache with a lifetime would have returned counters from before the request. The script now fails 0 of 14 scrapes.

**Cost.** A scrape may wait for one earlier collection. The response is always the documented text format, and no longer protobuf on request.

**Tests.** `httpapi.TestUnreadScrapesBlockNoOtherScrape`.
