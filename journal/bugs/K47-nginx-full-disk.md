# K47: A full disk made nginx cut reads off and log photo IDs

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** 60 of 100 reads failed, and the error log had their IDs.

**Cause.** The failed write of a cache file ends the response, and nginx logs it at level `crit` with the request line.

**Fix.** nginx [writes no photo](K44-nginx-damaged-cache.md) to disk. A message of level `crit` or `alert` has the request line whatever its cause, so the server's error log keeps only `emerg`. Failures still show as statuses in the access log.

**Test.** `product.TestNginxNeverServesDeletedPhoto` checks the files and the logs. The tester's script, with the small file system on nginx's temporary directory, had 0 failed reads and 0 logged IDs.
