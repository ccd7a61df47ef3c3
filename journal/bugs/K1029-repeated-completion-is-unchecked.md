# K1029: a repeated `CompleteMultipartUpload` verified nothing

**Found by** an independent tester of the clients (a model). A second completion with more parts, a wrong ETag, a wrong size or a wrong checksum gave 200 in 4 of 4 cases.

**Cause.** The branch for a repeat compared only the upload ID.

**Fix.** The object stores a digest of the request's list of parts, with their numbers, ETags and checksums. A repeat must have the same one, and passes the same checks of its headers as the first request.
Recomputing the ETag would need no storage, but misses the numbers and the checksums.

**Cost.** 54 bytes in the row of a multipart object. The repeat of a completion that an 8072b2b gateway has committed gives `NoSuchUpload`.

**Test.** `TestAPI/*/repeated_completion`.
