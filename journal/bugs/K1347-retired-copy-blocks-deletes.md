# K1347: a retired copy blocked the deletes of its volume

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One site retired a mirror during a partition. Both were HEALTHY, and every delete of the volume gave 503 for good.

**Cause.** A retired copy confirms no delete, and nothing could reopen it without local files.

**Fix.** That of [K1005](K1005-retirement-undoes-deletes.md).

**Cost.** The same.

**Tests.** `sites.TestRetirementAtADetachedSiteKeepsItsDeletes`.
