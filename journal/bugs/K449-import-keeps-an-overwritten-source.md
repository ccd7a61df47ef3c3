# K449: A repeated import kept the old content of an overwritten source

**Found by** an independent tester (a model). An object was overwritten between two runs of `put --from-urls`. The second exited with 0, and printed the ID of the old content.

**Cause.** A recorded key with an unchanged URL was skipped. That assumed an immutable source, which nobody had stated.

**Fix.** A repeat checks each recorded key: by `If-None-Match` if the same URL had a strong `ETag`, and otherwise by a download and a comparison of all bytes. The key fails if the photo differs or the source fails. `--immutable-source` states the old assumption.

**Rejected.** `Last-Modified` with the size misses an overwrite within a second, and `If-Modified-Since` also one by an older file. A notice that nothing was checked leaves the wrong ID in the output.
An automatic new ID would leave two IDs for a key that the application may already use.

**Cost.** One request per recorded key. The manifests of earlier releases have no `ETag`, so their first repeat downloads each photo.

**Test:** `TestImportFailsAKeyWhoseSourceWasOverwritten`, with a strong, a weak and no `ETag`, and two contents of one size and checksum. The tester's script exits with 0.
