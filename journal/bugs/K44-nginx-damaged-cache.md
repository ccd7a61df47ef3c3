# K44: nginx served a damaged cache file

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After one bit flipped in a file of the nginx cache, every read of that photo got 200 with wrong bytes and the right ETag.

**Cause.** A revalidation compares only the stored ETag. nginx has no checksum of a cached body.

**Fix.** The shipped configuration has no cache and no inner server. It sets `proxy_cache off` and `proxy_max_temp_file_size 0`, so no photo reaches nginx's disk, whatever the `http` block says.
Stock nginx has no directive that verifies a body, so the cache could not stay.

A tester of this fix (a model) found two faults in it. Without a file to spill to, slow clients held their photos in the gateway, which aborted 39 of 60 downloads of 12 MB.
nginx now buffers up to 16 MiB of a response in memory (`product.TestNginxTakesAPhotoFromTheGatewayBeforeItsClientReads`). 64 MiB would let a few hundred stalled clients exhaust a machine.
Nothing removed the old cache either, so the changelog has that step.

**Cost.** Each read through nginx now transfers the photo from its owner, where a hit took a 304. That was not measured.

**Test.** `product.TestNginxNeverServesDeletedPhoto` requires that no file of nginx holds the photo. It replaces the assertions on cache hits. The tester's script, changed to damage any copy that it finds, got 0 wrong reads of 20.
