# K46: nginx kept the old headers of a cached photo

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `public, max-age` stayed on cached photos after the gateway began to require tokens.

**Cause.** nginx does not update stored headers from a 304, and the ETag never changes.

**Fix.** The cache is [gone](K44-nginx-damaged-cache.md).

**Test.** `product.TestNginxSendsTheCurrentHeaders` failed on the old configuration. The tester's script passes.
