# K45: nginx sent a gzip body to clients that accept none

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After one browser had read a compressible photo, curl got the gzip stream, and ranges were ignored.

**Cause.** The inner server inherited `gzip on`, and the cache key was the ID alone.

**Fix.** The cache is [gone](K44-nginx-damaged-cache.md), and the server sets `gzip off`, which also keeps the ETag strong.

**Test.** `product.TestNginxCompressesNoPhoto` failed on the old configuration. The tester's script passes.
