# K1342: `site detach` took a refusal for a stopped site

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With expired tokens at both running sites, the detach succeeded, and the other site returned 40 of 40 deleted photos.

**Cause.** Any error counted as no answer, and only the leader was asked.

**Fix.** The leader probes the peer's masters, and the servers that its own servers have last seen there. Any reply, also a refusal of the token, refuses the detach. Silence [proves nothing](../site-exclusions.md).

**Cost.** Up to 1 s more. A TLS server of anything else on one of those addresses refuses it too. Two tests had used foreign tokens as the partition of a wrong detach, and now pause the peer.

**Tests.** `sites.TestDetachIsRefusedWhileThePeerRunsOrMayHaveDetached`, `sites.TestDetachedSiteServesNothingUntilItHasTheDeletes`.
