# K48: nginx did not start after SIGKILL

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The start failed with "address already in use" until someone removed a file.

**Cause.** The Unix socket of the inner server stayed.

**Fix.** That server went with [the cache](K44-nginx-damaged-cache.md).

**Test.** `product.TestNginxStartsAfterSIGKILL` failed on the old configuration. The tester's script passes.
