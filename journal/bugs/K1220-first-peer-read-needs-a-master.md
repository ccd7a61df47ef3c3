# K1220: a server's first read at the other site needed a master there

**Found by** an independent tester of the two sites (a model) as a lead, and shown by the developer.

**Symptom.** With the other site's masters down, the reads of a locally unreadable volume gave 503, although that site's servers ran.

**Cause.** The routers of the fallback, the followers and the imports start without a map, and knew only the masters.

**Fix.** They also start from 5 random servers of the list that each server already fetches to keep its connections open.

**Cost.** None. A gateway or a client fetches no such list, so its `--peer-site-endpoints` should name a few servers too.

**Tests.** `sites.TestFirstReadAtThePeerSiteNeedsNoMaster`.
